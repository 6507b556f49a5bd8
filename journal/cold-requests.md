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
