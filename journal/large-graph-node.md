# A graph node could exceed a chunk

**Found by** a model's review of the code.

**Symptom.** A commit with over about 130,000 scattered introduced objects had a graph page of over 256 KiB. By reading, a user saw nothing up
to 8 MiB, the table's limit for a value. Above that, which takes about 4 million such objects, the push failed before its commit point.

**Cause.** A page holds whole nodes, and was always one chunk.

**Fix.** From cluster version 3, `SegmentWriter` cuts such a page into continuation chunks, and a reader joins them. Refusing the commit
[was tried before](graph-data-size.md), and undone.

**Cost.** A new field of `PageRecord`, and one copy of such a page for each read of its node.

**Tests.** `SegmentTest.graphNodeOfAnySizeIsStoredInChunks` and `graphPageIsNotSplitBeforeVersion3`. The simulation's small chunks split
ordinary pages.
