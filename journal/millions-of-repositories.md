# Millions of repositories, and many retained forks

These are the runs on one machine. [Several machines](ten-million-repositories.md) later held 10 million. Two million repositories were not reached here: both runs ended at their time limits, with 1.29 million on three
nodes and 1.62 million on one, each beside a million forks.

## The figures

One run on 32 AMD EPYC cores (f4d2ef25), with one storage node and four front ends of 2 GiB of heap each. The small size is 100,000 repositories with one push each and a pool of 100,000 forks.
The large size is 1.62 million and 1 million. 64 clients chose repositories uniformly, for up to 3 s per row. CPU time omits the compiler.

| Request | CPU ms of front ends + storage, small | Large | Ratio | p99 ms, small | Large |
| --- | --- | --- | --- | --- | --- |
| Create | 0.65 + 0.38 | 0.63 + 0.97 | 1.55 | 25 | 21 |
| Fork | 1.03 + 0.47 | 0.85 + 0.70 | 1.03 | 27 | 33 |
| Push | 2.82 + 1.12 | 2.60 + 1.81 | 1.12 | 41 | 39 |
| Push to a fork | 1.98 + 0.63 | 1.60 + 1.01 | 1.00 | 53 | 52 |
| Poll | 0.51 + 0.21 | 0.46 + 0.42 | 1.22 | 12 | 8 |
| Poll of a fork | 0.52 + 0.18 | 0.46 + 0.40 | 1.23 | 17 | 17 |

The front ends were less warmed up at the small size, which lowers the ratios. The storage node's share grows 1.5 to 2.6 times.

| | Small | Large |
| --- | --- | --- |
| Create and push while loading: per second, CPU ms, kB written | 5,079, 2.9, 9.4 | 4,160, 3.8, 15.1 |
| Fork while loading: per second, CPU ms, kB written | 12,569, 0.70, 2.2 | 8,387, 0.92, 3.6 |
| Live heap and resident anonymous memory of the storage node | 173 MB, 1,456 MiB | 176 MB, 1,817 MiB |
| Metadata and content on disk | 158 and 142 MiB | 1,685 and 1,454 MiB |

No poll of an unrelated repository took over 413 ms, and all processes restart in under 6 s. Three storage nodes on that machine created 10,900 forks a second at 100,000, and 7,600 at a million. With 1.29 million
repositories more, and beside 1,000 pushes a second, a killed node was ready 11 s after its start. An emptied one, with 2.3 GiB to copy, was not ready after 80 s. No push failed.

## Why a fork and a poll grew with the pool

A member's state is one key and three ranges, which are almost always empty. Each range was a RocksDB seek through all files, since the prefix filter covers the whole pool. At 250,000
forks, those scans were 22% of the storage node's samples. A scan now records the gap to the next key of its kind, and they were 5% of a poll's at a million. What remains of a
cold poll there is two point reads (25%), the heap cache's bookkeeping and GC (12%). At 100,000 forks all cells fit the cache.

| Change | Reads saved |
| --- | --- |
| A reservation is written without a read before it | One per create and fork |
| A new pool is not read back | One per create |
| A fork's size comes from its parent's checkpoint | One per fork |

A create is now 2 writes and 1 read, and a fork 2 writes and 4 reads. Name and pool are in different partitions, so neither can be one write. The changes were timed only together, alternately
on the same data of three nodes. CPU ms of all processes; the first of three runs of the old build timed out while a node was catching up.

| | Before | After |
| --- | --- | --- |
| Create | 2.88, 2.89 | 2.33, 2.66, 2.67 |
| Fork | 3.28, 3.74 | 2.53, 3.00, 3.05 |
| Poll of a fork | 0.87, 0.92 | 0.77, 0.82, 0.86 |

Cached single keys no longer get a range of their own, and ranges compare as arrays. That took a cold poll from 0.13 to 0.12 ms of storage CPU, which is within the noise.

**Bytes written miss the goal of 1.25 times**, at 1.6. The cause, [measured later](ten-million-repositories.md#why-the-costs-grow), is compaction. On three nodes a create and push went from 37 to
61 kB and from 4.8 to 6.0 ms, and a fork from 6.5 to 10.2 kB and from 1.1 to 1.6 ms. Measurements of a few seconds after a load include its compactions, so their bytes mean nothing.

## Retained forks

Reading the code found four costs that grew without a bound. None was measured before its fix.

- A page of live members read the refs of all deleted forks between them. It now has a limit, and then falls back to queries per member.
- Deleted members took five queries each, and now share ranges.
- GC held a version per member. Its second mark now skips what is older than its start.
- GC walked a shared snapshot with reference counts once per fork. `RefWalker` stops once the closure has its targets.

One node and one front end on a saturated machine ran 276,789 cycles of fork, push and delete in 7 minutes, at 4.0 to 5.4 ms of CPU each. Retention, name history and feed progress were shortened to 10 minutes.
A page of deleted repositories took at most 149 ms, and an unrelated poll 158 ms. Purging kept pace, no maintenance task failed, and the content store ended at 1 MiB. The Raft store ended at 93 MiB: 830,370 events, the name
filters and its log. It also had 858 pointers and 3,709 progress cells, probably deleted since their groups' last checkpoints; that was not verified.

With 277,000 retained forks, a deleted fork's objects were removed after 51 s, of which 15 s were the grace period. After all had expired, the events took 155 MB before compression, and the filters under 5 MB.

The simulation found that GC could run in the new pool of a detach that had lost its lease, and free copied retained history. GC now waits for the marker to go.

## A million cycles

One node and one front end, with 2 GiB of heap each, ran 1,000,000 cycles of fork, push and delete in one pool in 21 minutes, on 10 cores that they shared with the client. The build was d44eecab, with the two constants for name history
and feed progress changed from 30 days to 5 minutes. Retention was 5 minutes too, and `sweep_interval` 3. With 200 clients, most periods of 20 s had 750 to 1,200 cycles a second, at 5 to 7.5 ms of CPU each.
No maintenance task failed, and no unrelated poll took over 287 ms. The storage node's live heap was 169 MB at the end of the load, and 45 MB at the end of the run.

| | Before | At the end of the load | 16 minutes later |
| --- | --- | --- | --- |
| Raft store, with its log, MiB | 1 | 756 | 367 |
| Content store, MiB | 1 | 503 | 1 |

**The pool is as small as before, and the Raft store is not.** GC removed all 3 million objects. What remains are the 3.0 million events, of 456 MB before compression (the feed's maximum is 576 MiB), 16 MB of name history with its filters,
and the log. The store's files also had 948 pointers and 4,183 progress cells. They omit what followed each group's last checkpoint, so those were probably deleted; the list of deleted repositories was empty.

Two limits appeared that the shorter run had not shown:

- **Purging fell behind, and the list of deleted repositories became slow.** `DeletionIndex.streamDeleted` reads the member of each pointer before it filters out the expired ones. With names that sort by age, the first page has to pass
  all that have expired and are not yet purged. It took 30 to 55 ms before the first expiry, and **up to 158 s and 18,442 round trips** afterwards. From 640,000 cycles on, one such call was almost always running, which added to the load.
  Purging had caught up 5 minutes after the load.
- **Deletions conflict on the heads of the feed's shards.** With 384 clients, which ran the first 186,000 cycles, a deletion took 25 round trips at the median. Two got 503 after 100 conflicts. No other request failed.

## Backup

`/pool-changes` names each member's key, because a restored repository's ID does not tell it. `PoolPatch` reads those members, and streams the others from the previous manifest, so the format is unchanged.
Manifests in parts would save writing it again, but the documented recovery script reads one file. The measured pool had 3,001 real members and 996,999 generated ones.

## Next steps

1. Run 2 million repositories on one machine. Let the list of deleted repositories skip expired pointers without reading their members, and let concurrent deletions share an append.
2. GC folds the losses of members one after another, and keeps their IDs. Each slice of the sweep reads all references of a pool.
3. The first backup of a pool of a million forks needs heap for all of them, and was not run.
