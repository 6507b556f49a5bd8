# Repairing wrong and duplicate object numbers

Release 0.1.0 could damage a pool in two ways without losing a byte.

- A push of over 32 refs stored its ref layer, lost the race for a shared object, numbered its objects again, and published
  the first layer. The IDs were right, but the numbers in the layer and its bitmap were in no segment. Nothing reached the
  push's real objects, so the next GC declared them dead.
- A sweep could delete the object index of a pool that a detach was creating. A later push then numbered objects again.

The `verify` of 0.1.0 compared only bitmaps. By reading, it reported the first case as lost objects without IDs, and did not
see a second number at all.

## Finding a ref's object

| Option | Outcome |
| --- | --- |
| Look the ID up in the object index | Rejected. The sweep deletes the cells of dead objects, and both kinds of damage can meet in one pool. |
| Scan the local indexes for the IDs of the dangling refs | Chosen. It reads 38 bytes per stored object, only in a damaged pool, and forks with the same refs reuse the result. |

The ordinary ref writer could not publish the repair. It reuses the stored bitmap, and it throws if any one ref stays
dangling, so one lost branch would have kept 40 repairable tags broken. `RefRenumbering` adds a layer and recomputes the
bitmap. While a ref stays unreadable it keeps the old bitmap too, so GC still refuses the pool. It does not fold the overlay:
that would hide an unreadable overlay ref behind a bitmap that looks complete.

## Dead objects that are still stored

| Option | Outcome |
| --- | --- |
| Report them as lost | Rejected. The automatic GC rewrites a segment only above 10% garbage, so acknowledged commits can stay stored for long. |
| Pack them and push them again, under new numbers | Rejected without building it. Dead would stay final, but a push checks its objects against the repository's bitmap, which is what is wrong. It needed a second mode in each push stage. |
| Remove them from the dead bitmap, in the write that repairs the refs | Chosen. Their graph data is still right. |

That write raises the owner floor, or a compaction that had already chosen to drop the objects would publish afterwards.
The first draft was conditional only on the compacted segments. A compaction that starts after any unrelated write is above
the new floor, though, so the write now requires that the whole partition is unchanged. The price is that constant pushes
can starve this one repair. The index cells are written again under a new owner, since a sweep may be about to delete the
old ones.

A tree that a ref names directly has no graph node, and its walk finds only live objects, so the first version did not restore
it. Its closure now comes from the local indexes, with one scan per level, and an earlier write makes that live.
`PoolRepairTest.restoresDeadTreeThatARefNames` shows it.

## Two numbers for one object

Graph nodes are immutable, and every front end caches them by number.

| Option | Outcome |
| --- | --- |
| Store a table of aliases, and apply it to every fetch | Rejected. It adds a format and a step on the hottest path for good, to serve a rare accident. |
| Number again every commit above a duplicate, in the same pool | Rejected. Those commits are duplicates themselves until every member has moved and GC has run. |
| Detach the repository | Chosen. The copy is a push, which already stores a repeated entry once, and it is safe against crashes. The repository stops sharing storage, but a pool with this damage was just detached and usually has one member. |

Members are visited oldest first, and one is detached only if it and those that stay would reach both numbers of an object.
GC then removes the unused numbers. The same step covers a restored object that a sibling had pushed again while it was dead.

## On a cluster written by 0.1.0

Three storage nodes and one front end of 0.1.0 took the racing pushes from stock git: two forks, 20 annotated and 20
lightweight tags on a shared commit, and one commit of their own. The race broke one fork in each of three pools at the first
attempt. Each fork was then forked again, so 6 of 15 repositories could not be cloned.

| Maintenance under 0.1.0 | `verify` after the upgrade |
| --- | --- |
| None | Repaired both repositories |
| Compaction, then the automatic GC, which declared 3 objects dead | Repaired both repositories |
| GC on request, which dropped 3 objects | Repaired the tags, named the lost commit and both repositories, and exited with 1 |

In the third pool, salvage moved `main` of the fork back to its previous value, and deleted `main` of the second fork, which
has no ref log of its own. After a push of the lost commit, all 15 repositories had their original refs and passed
`git fsck --strict`.

## Not covered

A wrong number of a tree or blob in a graph node has [its own repair](wrong-number-in-graph-node.md). Dead history is not restored if
compaction has dropped a commit that a stored commit has as its parent, even if that parent was pushed again under another number.
