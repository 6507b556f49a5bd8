# What we take from earlier Git stores

## Problem

JGit stored Git in Bigtable-like tables and deleted that code. We use the same tables, so we need to know why it failed.

Read in eclipse-jgit/jgit: the DHT module's `README` before 130ad4ea44, and the messages of 130ad4ea44, fa4cc2475f,
0e1d5ad8f8 and 7cad0adc7d. The rows on Gitaly, GitHub and Mononoke are second-hand; we did not read their code.

## Findings and decisions

| Finding | Decision |
| --- | --- |
| A DHT clone of 2 million objects made 2 million index lookups: 6 minutes at 5,000 rows a second. Cassandra could not finish them. | Taken: chunks with a local index, and a global index. Rejected: planning from the index. Clones are planned from bitmaps. |
| That clone read 248 MiB of index data beside 400 MiB of pack. | The 38 bytes per object that a clone does not need (ID, size and so on) are in a separate chunk. |
| Small pushes made small chunks, and a safe repack was never written, partly because of the database's limit on mutations. | Compaction is automatic, and rewrites no index cell. See [object-numbers.md](object-numbers.md). |
| Keys that began with the hash made each server connect to every node. | Index rows begin with the pool. Chunk rows do begin with the hash: there we want a clone striped over all nodes. |
| A per-process chunk cache rarely hit behind a load balancer, and was removed. | A cold request reads only the pages that it needs. We keep a cache, since fork networks concentrate traffic. |
| Collision checks, accurate read repair and fork pools stayed on the to-do list. | All three shaped the first version. |
| The DHT code had over 17,000 lines, and depended on the order of the pushed pack. | Pushes and compactions share one layout step, which reorders entries itself. |
| JGit DFS is fast because it copies native packs. | Entries are stored as they go on the wire. Rejected: JGit's `PackWriter`, which has a heap object per Git object. |
| Gitaly's pools never delete, because members' refs cannot be read at one instant. | A pool is one partition, and GC has a rescue protocol. See [garbage-collection.md](garbage-collection.md). |
| GitHub serves any fork's object through any other. | Every request is checked against its own repository's bitmap. |
| Mononoke writes blobs to a quorum and refs to a transactional store. | Taken, with its rule never to cache absence. |
