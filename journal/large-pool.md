# A pool of 20 GB

## The question

Does a clone cost more per byte once the pool exceeds every cache, and do its import, GC and compaction fit a front end of 4 GiB? One machine
cannot drop the page cache of 20 separate disks. The cluster had 21 storage nodes of 1 core and 4 GiB, and 5 front ends of 8 cores with `memory_limit: 4GiB`,
all virtual machines, with TLS, at the commit after f034bca9. Each figure is from one run.

The pool has four generated histories of 16 million objects and 3.4 GB, and two commits of 6,000 random files and 3.3 GB. It stores 24.4 GB. The control is a history of 8 million objects.

## Clones

Two front ends cloned at once, with a client that checks the trailer. Every machine dropped its page cache once a second.

| | 1.73 GB | 20.0 GB | Ratio | Goal |
| --- | --- | --- | --- | --- |
| First byte, s | 0.23, 0.26 | 0.27, 0.43 | | |
| MB/s | 186, 141 | 190, 147 | | |
| CPU s per GB: front ends | 3.7 | 3.1 | 0.85 | |
| Storage nodes, an estimate | 2.3 | 3.0 | | |
| Both | 6.0 | 6.2 | about 1.0 | 1.25 |

Nine storage nodes were busy with background work, 3.5 cores in all, presumably moves of the new index tablets. The estimate is the mean of the other 12, less their idle use, times 21.
The very first clone of 64 million objects had its first byte after 1.2 s.

## Maintenance

After the deletion of one history, `gc` and `compact` on request removed its 16 million objects in 80 s. The front end then had 3.1 GB resident, and a clone had the right count and trailer.
That history was a whole segment, so this did not test the rewrite of partly dead segments at this size.

## Import

Five histories were pushed at once, each through its own front end. **Four took 25 to 28 minutes, and one was refused after 15**, as "object_index tablet 109 was unavailable". A history of 8 million objects alone
takes 4.4 minutes there. Each front end's peak resident size was 6.6 GB. That includes the mapped scratch files, since no control group limited their page cache.

All index rows of the pool started in one tablet. Its three nodes were saturated, mostly in the kernel, at about 40,000 rows a second, and the other 18 were idle. The tablet split for its size,
but little moved while the load lasted. A tablet moves only when all its replicas have caught up, which is the likely reason.

## Next steps

- Let a large push retry an index write that overload has refused, instead of losing its work.
- Split the pool's index range before a large push, which knows its object count. [The split for load](index-load.md#sustained-pushes) ignores scans.
