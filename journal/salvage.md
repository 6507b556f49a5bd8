# Salvage after a tablet recovery

`recover-tablet` declares one replica to be the whole tablet, so acknowledged writes can vanish. `verify` named the
repositories that reached a lost object, and the runbook said to delete and restore them.

## A lost metadata tablet gave wrong answers

The first guess was that a metadata rollback needs no repair, since a pool's partition returns to an earlier consistent
state. Two things outside the partition remember the later state:

- The counter of object numbers rolls back, but the index cells of the lost pushes stay. The next push reused their
  numbers, and a lost ID then resolved to another object.
- A front end only adds to its cached manifest, so it kept the lost segments.

| Option | Outcome |
| --- | --- |
| Stop all front ends during a recovery | Rejected. Nothing can enforce it, and it takes down the intact tablets too. |
| Refuse pushes until salvage has reached the pool | Rejected. Hashing a whole cluster takes hours. |
| Notice the jump of 2^40 in the partition's versions | Chosen. A front end drops its manifest, and the next reservation scans the pool's index once and skips 2^25 numbers more. |

## Lost chunks

| Option | Outcome |
| --- | --- |
| Move the refs only, and let pushes supersede lost objects | Rejected. A compacted segment's header is the only record of its numbers. Without it, every lookup in its range fails, those of the healing push included. |
| Pin the cut-off history in the pool until it is healed | Rejected for the same reason, and the pool could not be compacted meanwhile. |
| Copy the intact history into a new pool | Rejected. It costs a detach per fork. |
| Replace such segments with empty ones, move the refs, run GC | Chosen. It needs no new stored state, and a later push is an ordinary one. |

The first version of that made the loss worse: one blob lost near the root deleted every ref, and GC then destroyed all
the intact commits above it. Salvage now writes them to a pack file first.

A ref takes a value from its own log or an ancestor, never one from a sibling's log or from a ref layer below a lost one.
Either could give a fork history that its parent had hidden or force-pushed away. The price is that a fork made after a
lost push loses that branch.

## Lost index cells

A push between the recovery and its pool's salvage could store an object whose index cell was lost under a second number.
A clone then held it twice, for good. Only the runbook prevented that, by asking operators to block pushes.

| Option | Outcome |
| --- | --- |
| `recover-tablet` marks every pool first | Rejected. The pools' metadata may have no quorum either, and a crash would leave some unmarked. |
| Refuse pushes until salvage has reached the pool | Rejected, as above. |
| Every push scans the local indexes until then | Rejected: 300 MB per push on 8 million objects, and it cannot see a concurrent push. |
| The table reports a generation, and a pool records the one for which its index is complete | Chosen. The tablet map had the number already, and a client cannot use a recovered tablet without having seen it. A push compares the two after its index write, which costs no request. |

The rebuild fences running pushes before it scans. Without that, `IndexRebuildTest` finds a push that wrote its cells before
the recovery and publishes after the rebuild.

A review found two more ways to a second number. A metadata recovery can undo a GC whose index cells the sweep has deleted,
so it now triggers the rebuild too. And the first version skipped objects whose locator page was lost, although a full clone
still sends them.

Removing each part of the fix in turn showed that the store's tests could not see this fault at all: they counted a
pack's entries with JGit, which lists a repeated object twice. They now count distinct IDs.

## Not covered

- If the bitmap of dead objects is lost, those that are still stored count as live until salvage's GC.
- The inputs of a compaction whose output was lost stay in the table for the grace period, but nothing records them.

## An interrupted detach

A front end that died during a detach left its copy for good. A field in the source's record would have changed the
format of every repository, and an age limit would abort a slow detach. Instead the new pool has a marker and a lease.
Once the lease expires, the sweep rewrites the marker and the source's record, which fences a paused front end, and then
completes the move or deletes the copy. The first version took the pool's first member for the copy. A review found that
a later fork or rename could then cost the repository its name, so the marker now names both IDs.

## A race in `RecoveryTest`

One full test run timed out while it waited for the survivor, restarted with a full disk, to be ready. One push in 16
archives the ref log 5 s later. A survivor that misses that chunk cannot store it, and rightly stays unready. The logs fit
that timing but do not prove it, because anti-entropy logs its retries only at DEBUG.

A second model forced the archive after 1.5 s. The old test then timed out at the same line, and the new one, which
restarts that front end first, passed. It also found the new test less strict, since the restart emptied a cache, and
found a second race on the other front end. The test now refills the cache, and that front end runs no maintenance.
