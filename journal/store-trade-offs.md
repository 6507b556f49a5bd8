# What each design choice of the store gains by itself

Each choice was changed by one line and compared with the unchanged build.

| Choice | Result |
| --- | --- |
| Cache of re-encoded entries | Saves 27% of the mix's CPU |
| Tip-tree layout | Halves the time of a cold depth-1 clone |
| Trailer cache | Saves 42% of a repeated clone's CPU; within noise in the mix |
| 256 KiB chunks | Cold clones are 11% slower with 64 KiB; 1 MiB is not clearly different |
| Trailers shared between front ends | No gain with 4 front ends |
| Deflate level 1, optimistic small push, conditional prefetch, G1, no huge pages | Within noise |

## Method

`bin/packtable-bench run --systems packtable --seed 2 --forks 100 --small-repositories 5 --storage-nodes 3 --repeats 1`
ran on a 32-core machine (AMD EPYC), alternately and three times per side. Each side set up its own data and kept it
between runs. Each run started new JVMs. No scenario failed. Figures are medians, with ranges in parentheses.

| Series | Commit | Objects | Commits per fork | Ageing pushes | Front ends | Server, client cores | Warm-up | Mix |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 6b4a8b2 | 1,000,000 | 20 | 4,000 | 1 | 4, 2 | 30 s | 2 units/s for 12 s |
| B | 8a75b4c | 500,000 | 5 | 2,500 | 1 | 4, 2 | 28 s | 3 units/s for 9 s |
| C | 8a75b4c | 1,000,000 | 20 | 4,000 | 4 | 16, 16 | 35 s | 8 units/s for 18 s |

A and B ran five clusters at once on disjoint CPU sets, and each variant is compared with the unchanged build on its own
set. The mix is `fixed-rates`, with one storage node down. `CloneScenarios` was changed on both sides:
`SINGLE_CLONE_COUNT` was 12, and in A the restarted front end served 12 fetches and then one depth-1 clone, timed,
before the 12 cold clones. Those clones therefore found part of the pool cached.

The noise is large. The clusters share memory bandwidth and a disk, and we did not check that JIT compilation had ended
after the warm-up. Over the 15 unchanged runs of a series, CPU per unit ranged from 0.905 to 1.2 s in A and from 0.64 to
0.855 s in B. "Within noise" can hide a difference of about 15%.

## Chunk size (A)

Small chunks need more reads per clone. Large chunks make a small request read and verify more bytes that it does not
send. Change: `ChunkStore.MAX_CHUNK_BYTES`.

| ms | 256 KiB | 64 KiB | 256 KiB, second set | 1 MiB |
| --- | --- | --- | --- | --- |
| 12 cold clones, time | 1880 (1810 to 1940) | 2080 (1980 to 2130) | 1790 (1690 to 1890) | 1840 (1770 to 2020) |
| CPU per cold clone | 560 (543 to 582) | 669 (643 to 697) | 584 (542 to 617) | 462 (459 to 545) |
| Cold depth-1 clone | 350 (328 to 370) | 406 (387 to 452) | 384 (334 to 464) | 338 (283 to 382) |
| 12 cold fetches in sequence | 430 (390 to 472) | 436 (395 to 487) | 359 (295 to 361) | 370 (315 to 440) |
| Warm fetch, p50 | 3.77 (3.52 to 4.24) | 3.72 (3.58 to 3.97) | 3.64 (3.26 to 3.8) | 3.81 (3.24 to 3.83) |
| Small push, p50 | 25.9 (25.1 to 26.8) | 24.4 (22.3 to 24.7) | 28.3 (22.8 to 28.4) | 21.9 (20.6 to 24) |

64 KiB costs a cold clone 19% more CPU and does not speed up fetches. 1 MiB may save a fifth of that CPU, but the ranges
overlap and the time is the same. Pushes were faster on all five variant sets, also where the change cannot affect a
push, so that difference is noise. 256 KiB stays. 1 MiB deserves a test with a cache smaller than the pool and a real
network, where its larger reads would have a cost.

## Tip-tree layout (A)

A depth-1 clone needs objects from all over the history, and a delta against an older object must be re-encoded. Change:
`NumberedHistory.computeTipTree` returns an empty bitmap. `Compactor.findTipTree` was not changed.

| | With the layout | Without |
| --- | --- | --- |
| Cold depth-1 clone, ms | 387 (384 to 394) | 731 (674 to 739) |
| Warm depth-1 clone, ms | 62.2 (60.8 to 69.1) | 69.5 (58.7 to 76) |
| Warm depth-1 clone, CPU ms | 92.5 (73.3 to 96.7) | 93.3 (83.3 to 108) |
| Full clone, MB | 244 | 244 (243 to 244) |
| Mix, CPU s per unit | 1.07 (1.04 to 1.2) | 1.2 (1.14 to 1.28) |

The layout stays: it saves 47% of a cold depth-1 clone and adds under 0.5% to a full clone. The warm figures are within
noise. The generated pack already has its newest versions whole; a pack with deltas in the other direction was not
measured.

## Trailer cache (A)

Each response ends with the SHA-1 of all its bytes. Change:
`PackStreamer.MIN_OBJECT_COUNT_TO_CACHE_TRAILER = Integer.MAX_VALUE`.

| | With the cache | Without |
| --- | --- | --- |
| Repeated clone, CPU ms | 172 (153 to 179) | 295 (292 to 340) |
| Repeated clone, ms | 277 (275 to 281) | 272 (270 to 292) |
| Mix, CPU s per unit | 1 (0.905 to 1.04) | 1.06 (1.04 to 1.08) |

The cache stays. A hit saves 0.5 ms of CPU per MB. The time is unchanged, probably because the client hashes the pack
too. The 6% in the mix is within noise. These figures predate the CRC-32C check that a836ca8 added to a hit.

## Trailers shared between front ends (C)

A repeated request rarely reaches the same front end, so a836ca8 shares trailers through metadata cells. A profile
predicted a gain of about 5%. Change: `TrailerCache.MIN_SHARED_PACK_BYTES = Long.MAX_VALUE`.

| Mix | Shared | Not shared |
| --- | --- | --- |
| CPU s per unit | 1.24 (1.23 to 1.25) | 1.24 (1.21 to 1.25) |
| Front-end cores used | 8.61 (8.47 to 8.65) | 8.7 (8.54 to 8.78) |
| Storage cores used | 1.21 (1.15 to 1.27) | 1.08 (1.08 to 1.12) |
| Full clone's first byte, p50 ms | 23.6 (21.8 to 24.1) | 21.1 (20.8 to 21.2) |

The prediction was a wrong guess: total CPU is the same, and the first byte is 2.5 ms later. The hit rate was not
recorded. Sharing stays for now only because the headline figures are measured with it, at 8 front ends and 2 million
objects. [depth-1-clones.md](depth-1-clones.md) later found a gain at that size.

## Re-encoded entries (B)

A depth-1 clone of an aged fork lacks the bases of the fork's deltas, so `WholeObjectEncoder` deflates those objects
again. Changes: delete its `bulkCache().put` call; replace `Deflater.BEST_SPEED` with `DEFAULT_COMPRESSION` (level 6).

| | With the cache | Without | Level 1, second set | Level 6 |
| --- | --- | --- | --- | --- |
| Depth-1 clone, ms | 31.4 (30.7 to 32.8) | 53.1 (48.9 to 58.2) | 32.2 (31.7 to 36.8) | 35.5 (33.4 to 35.7) |
| Depth-1 clone, CPU ms | 49.2 (44.2 to 50) | 75.8 (60 to 110) | 51.7 (38.3 to 65) | 50 (41.7 to 64.2) |
| Depth-1 clone, MB | 15.1 | 15.1 | 15.1 | 15.1 (15 to 15.1) |
| Mix, depth-1 first byte, p50 ms | 9.14 (8.75 to 10.1) | 55.4 (41.1 to 67.7) | 9.53 (9.24 to 12.1) | 10.4 (9.58 to 10.5) |
| Mix, CPU s per unit | 0.717 (0.716 to 0.725) | 0.985 (0.961 to 1.12) | 0.758 (0.679 to 0.825) | 0.729 (0.682 to 0.787) |

The cache is the largest gain measured. With it, the level changes CPU within noise and bytes by about 1% at most. Level
1 stays; the levels were not compared on a cold front end or after 100,000 ageing pushes.

## Optimistic small push (A)

A small push usually has only new objects, so it can omit the first index lookup. Change:
`PoolMatch.MAX_OPTIMISTIC_OBJECT_COUNT = -1`.

| | Optimistic | Lookup first |
| --- | --- | --- |
| Push, p50 ms | 26.3 (24.5 to 27) | 24.9 (22.8 to 26.1) |
| Push, p99 ms | 66.2 (64.8 to 85.8) | 71.2 (54.8 to 74.3) |
| Push, CPU ms | 26.6 (25.8 to 28) | 24.8 (23.1 to 28.4) |

No gain was measured. The 4 clients saturated the 4 server cores, and one loopback round trip is small beside 26 ms of
CPU. The gain across a network with a longer round trip was not measured.

## Conditional prefetch (B)

Handing a cached batch to another thread was expected to cost more than slicing it. Change: remove the
`isWorthPrefetching` condition from `PackStreamer.writeContent`.

| | Conditional | Always |
| --- | --- | --- |
| Warm full clone, CPU ms | 193 (187 to 203) | 190 (176 to 191) |
| Warm full clone, ms | 152 (142 to 156) | 142 (139 to 146) |
| Mix, CPU s per unit | 0.838 (0.64 to 0.855) | 0.947 (0.729 to 0.979) |

Within noise. Always prefetching may make a single clone faster and the mix more expensive, so the condition stays.

## Front-end JVM options (B)

G1's barriers and TLB misses on a large cache could both cost CPU. Changes, in `JvmSizing` and for front ends only:
`-XX:+UseParallelGC` instead of the G1 option; add `-XX:+UseTransparentHugePages`, with the kernel in `madvise` mode.

| | G1 | ParallelGC | G1, second set | G1 with huge pages |
| --- | --- | --- | --- | --- |
| Warm full clone, CPU ms | 184 (179 to 205) | 195 (168 to 210) | 213 (203 to 227) | 187 (187 to 190) |
| Warm full clone, ms | 157 (136 to 158) | 154 (145 to 165) | 166 (151 to 166) | 145 (144 to 146) |
| Mix, CPU s per unit | 0.763 (0.706 to 0.771) | 0.731 (0.67 to 0.769) | 0.725 (0.699 to 0.789) | 0.729 (0.638 to 0.893) |
| Mix, poll p99 ms | 50 (33.9 to 62.3) | 109 (28 to 163) | 80.4 (23.2 to 335) | 38.7 (35.1 to 51.6) |

ParallelGC is within noise, so G1 stays. Huge pages saved 12% of a warm clone's CPU on their own set, but the result is
inside the range of all 15 unchanged runs (179 to 238 ms, median 197), and the mix did not change. That does not justify
a new default.
