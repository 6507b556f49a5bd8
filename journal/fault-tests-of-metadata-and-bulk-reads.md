# Fault tests of metadata on disk and of bulk reads

Metadata cells moved into RocksDB, and clones moved to bulk reads into reused arrays. Either can lose a push or serve a wrong
byte, so both got a review and fault tests that were written apart from the code. None found a lost write or a wrong answer.
The review found two ways to exhaust a storage node's heap.

The machine had 32 cores and a load of 40 to 350, so no duration here measures the product.

## What the review found

| Defect | Effect | Fix |
| --- | --- | --- |
| A delete of old cells kept every newer cell of its range on the heap, and read 1,024 values at a time, whatever their size | A delete of 2 cells of 1 MB loaded all 30. Every replica applies a delete, and again after a restart, so a range larger than the heap would have stopped the group for good. No caller that was checked has such a range today. | 7138b859 caches 8 MiB of the range, and reads the rest without keeping it |
| A query with a version read the version index without the limit of a read | It loaded 29 MB under a limit of 16 MiB | 7138b859 |

`LargePartitionTest` covers both. `MetadataStateTest` and `OverlappingSnapshotTest` also passed once with 300 bytes in place of
the 8 MiB, which makes their deletes take the new path.

A delete of old cells still reads its whole range. Each front end's usage report includes one, over all reports:

| 600 reports of | CPU per write, with free cache | With a full cache of 128 MiB |
| --- | --- | --- |
| 6 kB | 0.20 ms | 0.21 ms |
| 10 kB | 0.25 ms | 2.7 ms |

These are single runs of `MetadataState` on RocksDB, before the fix, with assumed sizes. Once a partition exceeds its group's
share of a full cache, each use evicts it. The version index would avoid the read, but its scan steps over one tombstone per
replaced report, so that was not tried.

## Metadata

The simulated workers ran each task at once, so an import always ended before the next fault. A simulated rollback deleted the
checkpoints, whereas release 0.3.0 leaves outdated ones. `OverlappingSnapshotTest` adds both.

For real processes, a temporary program kept a model of 192 partitions in two groups. Its 24 threads compared each range query,
version query and condition with the model, and 3 more looked for stale or torn reads. At the end it compared each replica's
RocksDB directory with the model. Except in the upgrades, `memory_budget` was 32 MiB, so the cells exceeded the cache.

| Test | Commit | Size | Result |
| --- | --- | --- | --- |
| `RandomScheduleTest`, frequent checkpoints, seeds 7001 to 7300 | 1e54807 | | Passed. Seeds 7401 to 7416 passed with the fix. |
| `OverlappingSnapshotTest`, seeds 1 to 96 | 1e54807 | | Passed |
| Kills, pauses and emptied disks, seed 1. Four kills came within 1.5 s of the start of a transfer. | 1e54807 | 95,253 writes | No violation |
| The same, each restart with this release or 0.3.0 at random, seed 2. No kill was seen to hit a transfer. | 1e54807 | 93,849 writes | No violation |
| Two node removals with kills, the loss of two nodes, `recover-tablet` with a kill, and two new nodes | 1e54807 | 30,981 writes | No violation |
| Rolling upgrade from 0.3.0, rollback, second upgrade, finalization and an emptied disk, under `git push` and `git clone` | 639dec6 | 131,586 writes, 2,461 pushes, 96 clones | No request failed, and no ref was lost. Release 0.3.0 refuses the finalized store. |
| `FullDiskSlowSuite` | 639dec6 | | Passed |
| Chaos run, seed 7104 | 7138b859 | 43 faults, 12,511 pushes, 15,643 clones | Passed |
| A recorded history under overlapping faults, seed 7101 | 1e54807 | 883 writes | Nothing lost. One read was refused with "the front end of the push does not answer", as in 0.3.0, and one violation matched a known issue of 0.2.0. |
| A recorded history with the feed, merges, backups and slow clones, seed 7103 | 639dec6 | 1,254 pushes | No violation |

A first upgrade run, at 1e54807, ended before its comparison of the replicas. Its emptied node was still copying 2.9 GB of chunks
when the script's timeout of 120 s expired.

## Clones

Four clients cloned through two front ends with caches of 96 MiB. A quarter of the clones disconnected, and a quarter stalled for
up to 12 s. Meanwhile storage nodes were killed, or paused for 50 to 500 ms to cause hedged and late replies. Bits of one node's
value files were flipped, and GC and compaction ran. Each distinct pack had to pass `git index-pack` with the expected object count.

| Cluster | Commit | Complete clones | Result |
| --- | --- | --- | --- |
| Version 4, with Netty's leak detection | 1e54807 | 121 | All exact, and no leak reported |
| Two storage nodes and one front end of 0.3.0 | 639dec6 | 37 | All had the 223,016 objects. The script expected 320 tags that were never pushed, so its own verdict was wrong. |
| Version 4, with jgit's history | 7138b859 | 169 | All exact |

A wrong guess: a chunk of 33 kB takes a pooled array of 256 KiB, so stalled clones of such chunks might exceed their reservation.
With 40 of them on a heap of 1 GiB, the live heap was 212 MB and the reservations 300 MB.

## Black-box cases of the fixes in 0.3.0

At 1e54807, 97 of 102 passed. The other five passed at 7138b859:

- Four had exceeded their timeout of 240 s. One then passed unchanged, and three with a longer timeout. The restore of 8.4 GiB of
  history took 294 s, and 292 s with 0.3.0 at the same time.
- One corrupts the newest copy of a chunk, and expects verify to report a loss. The value files hold 3 or 4 copies, and the newest
  is not always the published one, probably because compactions overlap. In such a run the clone succeeded, and verify reported the
  loss once the previous copy was corrupt too. It happened in 4 of 21 tries, and in none of 16 with 0.3.0. The case passes when it
  corrupts every copy.

## Next steps

1. Let one front end expire the usage reports, or let a group keep a busy partition beyond its share of the cache.
2. Fill a real disk during the import of a snapshot. Nothing here did.
3. Repeat the clones over TLS and SSH with these faults, and `recover-tablet` at cluster version 3 with real processes.
4. Until finalization, the log is truncated only every 8,192 entries, whereas 0.3.0 also did so by size. Measure its disk space
   with large writes.
5. A condition still loads cells without a limit on their bytes. Bound it like a delete before any partition can exceed the heap.
