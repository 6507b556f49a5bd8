# Requests to a busy repository

## Problem

At 300 pushes a second, nearly every request sees a new version of the repository, so whatever is computed per version is computed per request.

| Cost per request | Grew with |
| --- | --- |
| It read and parsed the record (21 kB for 2 million refs) and the whole overlay. | The refs |
| It computed the reachable bitmap from every overlay entry, and copied the snapshot's. | The push rate, and the pool |
| It read ahead in the 32 newest segments of its repository, which were other clients' pushes. | The push rate |
| A merge of the overlay, due after 32 refs, made the running pushes retry. Every front end raced to run it. | The push rate |

## Design

[The manual](../docs/storage-format.md#merges-of-the-overlay) describes it. Only the chosen side of each row was built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a push outlast a merge? | The merge leaves its cells until the next one. Two marks alternate, so plain version conditions say "at most one merge since". | Merging only old cells: a layer would no longer be the log's changes between two versions, by which salvage rebuilds it. |
| How does a read of changes see deletions? | The mark: it is absent after any other write of the record, and names the deleted version. | A query that omits known values: a change of the table's protocol. |
| Reachability | Witness refs, and then reference counts that follow the overlay | Counts alone: every front end would read the graph node of every push. Witnesses alone: each fetch of another branch would compute the bitmap. |
| A poll without the manifest | Not built | A warm front end already reads only the new segment records, once for all waiting requests. A fetch would need a second round trip. |
| Compaction | A lease per range of ranks | More threads under one lease: the front end that holds it can have 2 cores. |
| The ref log's list of pages | A tree of stored indexes | Rewriting 64 pages as one would have left the sweep alone, but needs rewrites of 512 MB at the second level. |

## Measurements

**Marks, cached cells, witnesses, counts and range leases together** (4ced3bf3 against fee0b6bf). They were not timed apart. One idle machine with 32 cores,
4 front ends, TLS, 300,000 objects and refs, all 300 pushes a second and a tenth of the reads, for 20 s after 45 s. Three alternating runs:

```sh
bin/packtable-bench load local --workload busy --objects 300000 --refs 300000 --writers 2000 --pushes 3000 --frontends 4 --keep-alive \
    --server-cpus 0-23 --client-cpus 24-31 --pause-seconds 1 --phases cold:8:0.02,warm-up:37:0.1,peak:20:0.1
```

| | Before | After |
| --- | --- | --- |
| Server CPU per request, ms | 9.06, 7.94, 8.81 | 8.57, 7.25, 7.68 |
| Storage calls per request | 2.77, 2.91, 2.74 | 2.34, 2.55, 2.43 |
| Chunks read per request; written, kB | 27.6, 22.8, 26.9; 8.7, 8.3, 7.5 | 21.9, 19.5, 17.0; 11.0, 9.6, 9.3 |
| p50 of a single blob, ms | 17.0, 13.6, 19.2 | 9.2, 7.3, 8.1 |
| p50 of an incremental fetch | 17.0, 14.4, 16.9 | 15.8, 12.7, 13.5 |
| p50 of a push | 37.8, 30.0, 37.7 | 35.9, 28.0, 31.1 |
| p50 of a poll | 4.65, 3.86, 4.80 | 4.84, 3.76, 4.27 |

The ranges of CPU overlap, though each pair fell by 5% to 13%. **I had expected far more.** In a profile of the old code at 60 pushes a second, the bitmap took 2%
and the state read 3%. A fetch's tree comparisons and re-encoding took more, and still do.

**The default branch stored apart.** A fetch of it copied a whole chunk out of the cache for each few commits. In one run each on a saturated machine, at
240 pushes a second, that copying fell from 2.8% to 0.7% of the front ends' samples. The total CPU showed no gain: 6.2 against 6.9 ms per request, but the first run refused 8% of its requests.

**Long runs**, on 8 shared cores:

| Run | Result |
| --- | --- |
| 2 million objects and refs, 150 pushes and 240 reads a second, GC every 2 minutes | In five phases of 100 s, 7.98, 8.02, 8.18, 8.61 and 8.80 ms of CPU per request, with no failure. Thirty minutes were not run. |
| 128 writers, 949,000 pushes in 14 steps of 30 s | Storage nodes wrote 27 kB per push in the second step and 29 in the last (22 to 41 between). p99 was 169 ms in both, and the pool had at most 92 segments at the end of a step. |
| 1,500 writers of 100-byte files | Per push, minor compactions took 37 µs and merges of the overlay 12 µs. At 15,000 pushes a second that would be 0.6 and 0.2 cores. |

## What went wrong

- **Too many objects in a fetch.** On 24 front ends, 15 of 300,000 incremental fetches had more objects than expected. Negotiation took one replica's "absent" for the
  newest haves. It now asks a quorum. A test shows that this causes such packs; the large run was not repeated by this change.
- **6,144 writers collapsed to 2,480 pushes a second** on 128 cores, where 1,536 got 5,480. The causes were inferred from the code. A push of over 2 s met two merges and
  retried. A late merge ended the series, after which each request read the whole overlay. And every front end raced to archive the log.
  All three are changed. With 2,500 writers on 3 front ends, old and new at once on 8 saturated cores, one run gave 301 and 372 pushes a second, and 10,098 and 1,234 refusals.
  That run had 0.6 storage calls per push where the collapse had 4.7, so it did not reproduce the collapse.
- The simulation's new focus found that a push into a deleted pool could be rejected as no fast-forward. It also found GCs of one process that preempted each other without end
  under skewed clocks.

## Next steps

- Repeat the runs with 6,144 writers and at full size. A push still retries once it takes two merge intervals.
- A pool's index rows are adjacent, on 3 nodes until their tablet splits. Spreading them needs a flag per pool in every row key, or splits by load.
- An incremental fetch compares trees to find bases for entries whose stored base the client lacks. The result is cached per pair of commits, which rarely repeats.
- Replaced ref snapshots wait for the sweep, not for the grace period. A bulk load of 2 million refs leaves many.
- A push that resends objects, and any push under a size limit, still computes the bitmap.
