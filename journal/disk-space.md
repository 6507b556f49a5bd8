# Full disks, and freeing deleted data

## Problem

An ageing run filled its disk, and the cluster did not come back without an operator. In another run, the disk held more 5 minutes after a GC than before it.

## Why a full disk needed an operator

These causes come from reading the code. That run was not repeated.

| Cause | Change |
| --- | --- |
| The reserve was 256 MiB, and one RocksDB compaction could write 1.6 GB before it freed anything. | A compaction reads at most 512 MiB, and compactions pause when that would not fit. The reserve is 1 GiB. |
| A node that had hit `ENOSPC` waited for the whole reserve. But the only way to free space is a delete, which is a write. | It reopens once there is room for a copy of its write-ahead logs. |
| Reclamation compacted RocksDB only if twice the whole store was free. | It needs room for one compaction. |
| A node that started on a full disk exited. | It waits. |

A ballast file that the node deletes in an emergency was not built. Whatever filled the disk would take that space too, and 60 nodes on one machine would preallocate gigabytes. Punching holes in value files would free space without a copy, but Java has no portable call for it.

`FullDiskSlowSuite` fills a tmpfs under three nodes. It mounts that in a user namespace, and took 32 s on a busy machine with 2 cores. Writes are refused, every acknowledged cell stays readable, and the nodes recover when the file is deleted, also after a restart in between.

## Freeing space

`TableBenchmark reclaim` deletes every tenth of 786 MB of replicas, half of them in value files and half in RocksDB, and leaves 707 MB. One run each, on a busy 2-core machine:

| MB on disk after | 0 s | 10 s | 20 s | 30 s | 40 s |
| --- | --- | --- | --- | --- | --- |
| 6dfc5f9, with the trigger in bytes | 860 | 794 | 794 | 753 | 712 |
| With the changes below | 794 | 794 | 795 | 712 | 712 |

So [the earlier change of the trigger](value-files.md) had already fixed an idle node. The remaining faults were in other conditions:

- The count of deleted bytes was lost in a restart. It is now stored.
- The test for that then failed for another reason: `compactRange` leaves the last level alone by default, so a file that was only moved there kept its tombstones.
- The reclaimer's own copies counted as writes, so an idle node copied 256 MiB and then waited 15 s to be idle again.
- A busy node rewrote each file at 30% of garbage, even if the node as a whole had almost none, and never rewrote one at 29%. The limit is now on the node's total, and the sparsest files go first.

## 12 GB for a copy of one pool

A bulk copy of the aged 2-million-object pool filled a disk, and a leak was suspected: a reclaimer that falls behind, or
compactions that lose their race. Sampling by file type found neither. With 500,000 objects and a grace period of 15 s,
value files grew by 90 MB/s for 30 s and then stayed between 1.8 and 3.1 GB in each of six runs, while pushes went on.

The 12 GB is arithmetic. The copy has about 5.5 GB of live replicas and index cells. Its final compaction writes 4.6 GB before
the old chunks are deleted, and the last 30 s of smaller compactions are still there.
