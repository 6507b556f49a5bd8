# Requests through a front end that lacks the data

## Problem

Twelve cold clones took 0.51 of stock git's time on git/git and 0.76 on 8 million objects, for a goal of 0.5. The p99 of a
fetch was three times its p50, on a pool in which most forks are cold on most front ends.

## Serial storage calls

A CPU profile does not show waiting, so we counted a request's calls to in-memory tables, by caller. 2fd69a3 batches them.

| Cause | Change |
| --- | --- |
| Each tag's commit was loaded singly, even if the bitmap already held it. git/git has about 1,000 tags. | Skip it, and load the targets and skip chains of 64 tips in two batches |
| Negotiation loaded the node of every have | Load them only if a want reaches no have |
| Locator pages were read one segment at a time | One batch |
| A thin pack read a chunk, and then its local index for a base's ID | One batch for both |
| A tree walk read each tree's local index singly, and started 16 threads per level | Batches on the request's thread |

| Storage calls | Before | After |
| --- | --- | --- |
| Planning a cold clone of git/git | 348 | 15 |
| Fetch, mean; p99 | 3.6; 10 | 3.1; 8 |
| Depth-1 clone, mean; p99 | 14.6; 93 | 12.7; 82 |

The last two rows are the first 375 fetches and 150 depth-1 clones through 8 empty stores, from 150 members of a pool with
360,000 objects and 9 segments. I expected about 20 calls in a slow fetch. Three rounds later its p99 was 6 on both sides.

## One request per chunk

With the data in the nodes' page caches, cold clones are bound by CPU and not by the depth of the prefetch: 12 clones kept
15 of 16 cores busy. Chunk keys are hashes, so consecutive chunks are in different tablets, and each needed its own request
and thread wake-ups. A pack that is not thin may have any order. It now sends runs of 10 to 20 chunks with a common key
prefix, and a 1 GiB heap prefetches batches of 1.5 MiB instead of 0.5 MiB. The two were not timed apart.

The first version (2663fb9) cut the sorted keys into runs of 16. One more chunk in a fork's selection would then shift every
run, and concurrent clones would share no loads. 98f8495 groups by prefix.

`bin/packtable-bench run --systems packtable --seed 2 --forks 12 --ageing-pushes 200 --small-repositories 0
--warm-up-seconds 24 --repeats 2 --scenarios concurrent-clones,clone-storm` ran on 2 million objects, with 6 storage nodes
and 8 front ends on 16 cores, 1 GiB heaps and 128 MiB caches. Medians and ranges of 3 alternating runs:

| ms | Stored order | Runs of adjacent keys |
| --- | --- | --- |
| 12 uncached clones, last byte | 1,600 (1,390 to 1,880) | 1,440 (1,420 to 1,440) |
| The same, CPU per clone | 2,010 (1,760 to 2,320) | 1,810 (1,800 to 1,830) |
| Clone storm, last byte | 8,030 (6,920 to 8,490) | 5,990 (5,990 to 6,430) |
| Its poll p99 | 256 (229 to 321) | 265 (257 to 290) |
| Its push p99 | 944 (933 to 1,010) | 1,010 (967 to 1,090) |
| Largest front end, peak MiB | 741 (728 to 803) | 740 (739 to 755) |

Only the storm's gain is outside the noise. The price is that a client's pack keeps the stored order only within a chunk.
We did not measure what that costs the client's later reads.

## What remains

An uncached clone costs 3.9 CPU s per GB. Its floor is 2.2: SHA-256, SHA-1 and two socket hops
([read-rooflines.md](read-rooflines.md)). The goal on 8 million objects needs about 3.3.

The storm's clones take four times as long as the same clones alone, and that is not explained. Two things differ: 640 polls
and pushes arrive each second, and the front ends were restarted 6 s earlier. On a pool of 500 forks, the storm took 10.6 s
(9.6 to 10.9) on JVMs without a warm-up, and 5.9 s (5.5 to 6.1) after one of 9 s. So compilation is a large part. That run
was meant to time fully compiled JVMs, but `clone-storm` by itself skips the main warm-up.

Each front end also limits its streams as if it had all 16 cores, which eight of them share here. Nothing then keeps the
clones from saturating the machine.

## Warm requests

e64ed95 against 2663fb9, which has the batches above, [new deltas](thin-pack-deltas.md), the first grouping by key, and
hashes before it copies. Both had huge pages on. The pool had 500 forks and 8,000 pushes, with 3 GiB heaps, 1 GiB caches, 28 s
of warm-up and 10 clones per measurement. Medians and ranges of 3 alternating runs:

| ms, unless stated | Before | After |
| --- | --- | --- |
| Fetch, p99 | 20.8 (19.6 to 21.6) | 19.8 (19.0 to 21.3) |
| Fetch, CPU | 9.4 (8.7 to 11.5) | 11.8 (9.2 to 12.2) |
| Fetch, kB | 37.2 (36.6 to 37.4) | 35.1 (34.9 to 35.2) |
| Full clone | 533 (519 to 542) | 503 (500 to 526) |
| The same, CPU | 745 (674 to 748) | 713 (651 to 754) |
| Depth-1 clone, CPU | 163 (127 to 175) | 155 (150 to 165) |
| Blobless clone, CPU | 453 (402 to 516) | 439 (412 to 496) |

The ranges overlap in every row but the bytes. Serial reads were a wrong guess for the fetch's p99, or too few were removed.
The higher fetch CPU may be the new deltas or compilation; in one JVM, a fetch went from 1.45 to 1.70 ms, the second with a
profiler attached.

## The larger prefetch was a mistake

On 8 million objects, `clone-storm` sends 12 clones through one front end with a 256 MiB cache. 1088dcf has neither change,
4e23aca has both, and eb67307 keeps the order but returns to batches of 0.5 MiB. Each pair of rows ran alternately.

| Heap | Commit | Last byte, s | Poll p99, ms | Push p99, ms | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| 1 GiB | 1088dcf, 6 runs | 6.2 to 8.7 | 16 to 25 | 160 to 191 | 1,100 to 1,280 |
| | 4e23aca, 4 runs; 2 more on a busy host | 5.0 to 6.1; 9.4, 10.0 | 21 to 56; 58, 91 | 205 to 305; 521, 636 | 1,220 to 1,400 |
| 768 MiB | 1088dcf, 3 runs | 6.9 to 8.0 | 22 to 37 | 131 to 172 | 1,050 to 1,130 |
| | 4e23aca | 8.5 to 8.8 | 90 to 173 | 332 to 515 | 1,130 to 1,140 |
| 768 MiB | 4e23aca, 3 runs | 8.3 to 9.2 | 101 to 102 | 317 to 439 | 1,130 to 1,140 |
| | eb67307 | 6.2 to 6.4 | 21 to 31 | 135 to 148 | 1,020 to 1,080 |

With a 1 GiB heap the larger batches exceed the memory goal of 1,280 MiB, and with a heap that meets it they lose on every
count. The likely cause is that chunks in flight outlive young collections; we did not read a GC log. eb67307 stays.
