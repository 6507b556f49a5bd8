# Metadata cells on disk

## The problem

Every metadata cell was on the heap of three nodes, and every 8,192 entries a group serialized all of its cells on the thread
that all groups share. With 2 GiB of heap, two of three nodes exited with `OutOfMemoryError` at 176,965 forks of a repository
with 30 branches. At 100,000 forks, a poll of an unrelated repository waited up to 2.4 s, and a fork wrote 320 kB.

## The design

[The manual](../docs/replicated-table.md#cells-checkpoints-and-snapshots) describes it. These were the choices. Only the
chosen side of each was built, so the reasons in this table are arguments, not measurements.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| When do cells reach RocksDB? | At a checkpoint, after 128 KiB. The Raft log is their write-ahead log. | With each entry: outbox marks, leases and outcomes live for milliseconds, and would each leave a tombstone. |
| What answers a poll? | A heap cache that records which key ranges and versions it has completely | The block cache alone: each poll of a busy pool would step over the tombstones of its segments and ref log. A cache of whole partitions: a pool of a million forks does not fit. |
| How are changes after a version found? | A second key per cell, by version | A scan of the range: a poll of a large pool would cost its size. |
| Who owns the log and snapshots? | packtable. MicroRaft gets empty snapshots, and its messages for a lagging follower are replaced. | Chunks that are handles to a checkpoint. MicroRaft restarts a transfer at each newer snapshot, and truncates its log to 819 entries before one, so a transfer that lasts 8,192 writes never ends. |
| Which messages carry a snapshot? | MicroRaft's, with the chunks of release 0.3.0. One pass over the checkpoint counts them first. | A new stream: it would need a second path for old peers. The price is that pass, and that the follower writes the data twice. |
| How does a rollback work? | Before finalization, one checkpoint per 8,192 entries is also stored as a snapshot, in the background. | A conversion at shutdown fails after a crash. Rebuilding from peers fails when all nodes roll back. |
| Which threads? | The state machines on a pool. The protocol stays on the network thread, and reads no disk. | A thread per group for the protocol: all control connections are on one thread, so each message would switch threads twice. |

The same import loads an old release's snapshot, a received one, and the state after a rollback. A cluster that had run out of
heap therefore needs no migration.

## Results

Three storage nodes with 2 GiB of heap and two front ends on one idle machine with 32 cores. The commit before this work, and
that commit with only this work, ran alternately, three times each. The figures are medians, with the worst run in parentheses.
CPU time is that of all storage nodes, without the compiler threads.

| | Before | After |
| --- | --- | --- |
| Forks 60,000 to 100,000 of one repository, by 64 clients: per second | 1,298 (1,217) | 1,187 (1,116) |
| Their p50 | 28 ms (28) | 53 ms (56) |
| Their p99 | 796 ms (897) | 90 ms (91) |
| Bytes written per fork | 320 kB (321) | 39 kB (39) |
| CPU per fork | 3.06 ms (3.27) | 3.85 ms (4.11) |
| CPU per fork, from 10,000 to 30,000 | 1.59 ms (1.75) | 3.04 ms (3.17) |
| Slowest poll of an unrelated repository | 1,879 ms (2,434) | 88 ms (91) |
| Growth of the live heap at 100,000 forks | 781 MB (781) | 97 MB (98) |
| Restart of a killed node | 9.8 s (10.3) | 4.2 s (4.3) |
| Create and push, by 256 clients for 25 s: per second | 2,997 (2,936) | 3,264 (2,979) |
| CPU per create and push | 2.44 ms (2.55) | 2.85 ms (3.02) |

The last two rows are from an earlier series, before the two changes to compaction below. In that series the forks ran at 1,502
a second, against 1,372 before, and cost 4.59 ms and 71 kB. So those changes saved CPU time and bytes, and may have cost throughput.

**Writes became dearer, which misses the goal:** by 17% for a create and push, and by 26% to 91% for a fork, which looks up 30
cells and writes about 70 keys on each replica. The likely cause of a fork's higher p50 is that one pool's lookups run on one
thread, and check the filters of up to 8 files in level 0. That was not measured.

One run on a saturated machine went to 400,000 forks without an error. The live heap had grown by 130 MB, and no poll of an
unrelated repository took over 491 ms, or 176 ms after the first 10,000 forks. A killed node restarted in 8 s.

| Forks | CPU per fork | Written per fork | Raft store | Resident anonymous memory |
| --- | --- | --- | --- | --- |
| 100,000 | 4.9 ms | 39 kB | 169 MiB | 1,285 MiB |
| 200,000 | 5.2 ms | 50 kB | 290 MiB | 1,329 MiB |
| 300,000 | 4.3 ms | 54 kB | 335 MiB | 1,390 MiB |
| 400,000 | 4.5 ms | 47 kB | 523 MiB | 1,398 MiB |

In another such run, with a pool of 100,000 forks, a push cost 2.7 ms and wrote 40 kB. A node that had been down for 15 s was
ready 25 s after its start, beside about 850 pushes a second. At 10,000 forks, under a higher load from other programs, that took
38 s. The old release was not run in this way.

A million forks, and more than 85,000 separate repositories, were not run: the machine had no spare cores.

## Where the time goes

CPU microseconds per operation on all three nodes, by thread, before / after. Both clusters ran at the same time on a saturated
machine, so compare only within a cell.

| Thread | Poll | Push to one pool | Create and push | Fork |
| --- | --- | --- | --- | --- |
| Network and Raft protocol | 95 / 92 | 610 / 538 | 1,543 / 1,412 | 1,120 / 822 |
| State machines | 0 / under 5 | 0 / 288 | 0 / 1,066 | 0 / 823 |
| Commits of the Raft store | 10 / 10 | 406 / 526 | 901 / 1,077 | 606 / 913 |
| Flushes and compactions | under 5 | under 5 | 49 / 211 | 72 / 495 |

The first limit is still the protocol's thread, at 56% for 3,300 creates and pushes a second where it was at 69% for 3,000. A
poll costs it about as much as before. Most of that is in Netty and the socket, not in the state.

## What each change gained

| Change | Gain |
| --- | --- |
| A small cached read runs on the protocol's thread if the group is idle | A poll's CPU went from 0.15 to 0.12 ms, which equals the heap's. Of the state thread's 44 µs, the read was a quarter, and parking and waking the rest. |
| A fixed pool instead of a work-stealing one | About 1,460 to 1,066 µs per create and push, together with the row above. A work-stealing thread wakes another for each task. |
| A prefix filter on the partition's hash | Not measured alone. The seek of a new partition was 21% of the state threads' time. |
| LZ4 in the Raft store | 75 to 50 kB written per fork in two runs, for about 100 µs more in compactions |
| No compaction trigger on adjacent tombstones | 331 to 163 µs of compaction per fork and replica, for 250,000 forks on one store. `WriteChain` leaves such a run in every file, so each flush was compacted at once. A trigger on the ratio of tombstones cost nothing. |
| Level 0 is compacted at 8 files instead of 4 | 163 to 91 µs, and 12.6 to 10.9 kB written. A base level of a quarter of the size with 6 files gave 108 µs. |
| The content store's block indexes are in its cache | Bounded memory; its cost was not measured alone. With the filters in the cache too, the read of an absent row went from 2.8 to 6.5 µs and that of a present one from 10 to 18, and a lock-free cache helped little. So the filters stay outside, at 10 bits per row. |

## What went wrong

- The simulation found a leader that never committed its term's first entry. MicroRaft counts the leader's own copy only after
  a flush task, which only its own appends submit, and the one live follower was being served from the stored log.
- A partition whose unwritten changes exceeded the cache was evicted, and copied, at each write. The budget now omits what an
  eviction cannot free.
- A disk no longer has a copy on the heap, and a start no longer reads all of it, so damage to a cold cell would have stayed
  unnoticed. `StateScrubber` was added for that. Likewise a query without a limit could now load more than the heap, and is refused.
- An independent test found that a delete with a version bound kept every newer cell of its range on the heap, and that a
  query by version passed the limit on a read.

## Tests

The simulation passed 2,500 seeds with tiny checkpoints and caches, and 2,000 with the usual ones. Two chaos seeds passed, with
43 faults each. The scrubber, the limit on a read and the last changes to compaction came after those runs, and ran in the
default seeds.

## Compatibility

With processes of release 0.3.0, beside constant forks and pushes: each node was upgraded, rolled back, upgraded again, and
the cluster finalized. An emptied new node caught up from old ones, an emptied old node from new ones, and two emptied nodes after
the finalization. Each node was killed for each step. No request failed, and all 65,372 acknowledged forks had their refs. A second run, after
the changes to the filters and compaction, had the same result for 50,221.

The cluster that had run out of heap started with the new release in 73 s on a saturated machine, with 75 MB of live heap. It
served 177,021 forks, of which 176,965 had been acknowledged, took more, and was finalized. Those two counts were compared,
not the names.

## Next steps

1. A fork should copy no refs. That removes most of its 70 keys, and with them most of the added cost. Until then, one seek
   could replace the lookups of a write's adjacent keys.
2. `NameRegistry.listMembers` reads a whole pool in one query. A detach or a salvage of a pool of over about 500,000 forks
   will be refused until it reads in pages.
3. Control connections on several threads, and then the protocol of each group on the thread of its peers' connections.
4. A group's cold reads and its writes run one at a time, so a disk with 1 ms per read allows under 1,000 cold reads a second
   per group. Reads could load their cells concurrently before they queue.
5. Splits. A child's cells and index entries are one key range each. The outbox, the outcomes and the terms are not divided
   by that range, and `CacheBudget` and the group watermarks assume a fixed count of groups.
6. A move of a metadata tablet does not check the destination's free space, which needs twice the tablet's size.
7. A `NoneNewer` condition has no limit on what it loads: the lesser of its range and the partition's newer cells. A range
   delete with a version bound reads its whole range on each replica.
8. `Mutation.Increment` for the allocation of object numbers, and one request for a client's concurrent reads of a group.
