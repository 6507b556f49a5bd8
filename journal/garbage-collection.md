# GC and the sweep

## Problem

GC must delete from a pool while up to 50,000 members push and fork. Their refs cannot be read at one instant, and a push
can revive any object by sending a duplicate of it.

## Options

1. **Hide condemned segments from pushes.** A push would then store a condemned object again under a second number, and a
   rescue would leave two live numbers for one object.
2. **One conditional write, if no push has linked a duplicate since the mark.** Syncing a fork links duplicates, so
   ordinary traffic would starve GC.
3. **Condemn a bitmap of objects.** A write that makes one of them reachable adds a rescue cell. The final write requires
   that no rescue is newer than GC's last read. Only a revival of real garbage conflicts.

## Choice

Option 3. Death is logical: a cumulative bitmap in the epoch cell. Freeing bytes is then an ordinary compaction, which
needs no second protocol.

## Faults found while designing it

- Garbage cannot stay linkable in a segment below the rewrite threshold. A commit's graph node would name objects that
  another rewrite had dropped. This is why death is logical and covers all segments at once.
- An object pushed during the mark, and abandoned before the second mark, is not a candidate, but its ancestors are. GC
  treats all objects that are newer than its start as roots.
- After one rescue, every later push to that branch rescues again. GC narrows the condemned set after each conflict.
- A dead object can be the delta base of a live one in another segment. Each header lists its external bases, and a
  compaction keeps those.

`InterleavingTest` pauses a push, a fork, a delete and a clone before each table call, against each table call of GC and
compaction.

## The sweep

A fence per orphan would have to be kept forever. Instead, an owner ID holds the metadata version at which its writer
began, and the epoch holds a floor. Each sweep raises the floor to the version of the previous one. The clock decides only
how often that happens.

A metadata cell per dropped segment was rejected: at 2,000 pushes a second and a 15-minute grace period, that is 1.8
million cells in Raft. The compacting front end deletes its inputs from a bounded queue in memory, and the sweep deletes
whatever that misses.
