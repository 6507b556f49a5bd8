# Graph data was outside the storage limit of a push

**Found by** a model tester: 3,000 merges in a pack of 205 KB stored 24 MB. A model's review of the code found that a graph page
could exceed a chunk's 256 KiB.

**Cause.** A merge's span lists what its other parents add. If those objects have scattered numbers, a commit of 70 bytes stores
kilobytes. The same holds for a commit's introduced objects, if the pool already has them. Neither was counted. A page was closed
only after the node that filled it, and a node had no limit.

| Option | Decision |
| --- | --- |
| Refuse the push | No. Pushes to many forks scatter a pool's numbers, so a few ordinary merges of the default branch into old branches would be refused for their spans. |
| Omit large spans, and follow the parents there | Built, from cluster version 3 |
| Omit introduced objects too | No. Every reader would need tree walks. |

A page is now closed before a node that would overflow it.

**A wrong first design**, which was not built. It added a node without a span to the closure at once, and queued its parents. That loses objects: in a
criss-cross history, each merge's span can contain the other's queued parent, so both are skipped and nothing adds their common
ancestor. GC would have removed it. The reader adds the parents first, so the closure is complete after every step.

**An undone refusal.** A push whose introduced objects exceeded two thirds of the limit was refused. A model tester showed that this refuses
60 branches that each rename a directory of 22,000 files. By calculation, it also refuses one commit that moves over 350,000
scattered objects, which no user or restore can split. That is worse than the stored bytes.

**What remains.** Introduced objects are not counted (`rootCommitsDoNotExpandInStorage` is expected to fail). Nothing fails or
is lost. These options were considered and not built:

| Option | Why not |
| --- | --- |
| Compress graph pages | It would shrink the test's regular bitmaps, but not those of randomly chosen files. |
| Refer to another commit's bitmap | That commit is no ancestor, so GC can remove it. |
| Omit the bitmap, and walk the commit's tree in each reader | A walk needs the object index, which GC, `verify` and salvage must do without. The same push would also cost every later reader a walk per commit. |

A node that exceeds a chunk is [a separate bug](large-graph-node.md).

**Cost.** A new field of `GraphNode`. Reachability reads the parents of each omitted span, so it takes time linear in the number of
such commits, where it was logarithmic in the history. A compaction does not add omitted spans.

**Tests.** `GraphSizeTest`, `GraphBuilderTest`, and `SegmentTest.largeGraphNodeStartsANewPage`.
