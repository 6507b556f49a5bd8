# The baseline

Commit 8bceb6f, tagged `baseline`, is the first that serves the main job on a replicated cluster. It was measured on a
32-core virtual machine (AMD EPYC, 64 GiB) with git 2.56, by the benchmark client as of da9c2e6.

## Round trip with stock git

6 storage nodes and 2 front ends. Each history was pushed through one front end, forked and pushed to again. The fork was
cloned through the other front end, freshly restarted, with one storage node killed. The three runs shared 16 cores with
each other and with their clients, so the times are upper bounds.

| History | Refs, all matching | `git fsck` | Index keys read by the clone | `git push --mirror` | `git clone --bare` |
| --- | --- | --- | --- | --- | --- |
| rails/rails | 638 | as on the source | 0 | 55 s | 30 s |
| git/git | 1,031 | as on the source | 0 | 53 s | 39 s |
| 2 million generated objects | 183 | as on the source | 0 | 63 s | 73 s |

## Beside stock git

The 2-million-object history with 100 diverged forks, not aged. 6 storage nodes and 8 front ends; servers on 16 cores and
clients on the other 16. git ran without a response cache. Median and range of 3 alternating runs.

| | packtable | git | Ratio |
| --- | --- | --- | --- |
| Full clone, ms | 710 (660 to 752) | 2,270 (2,230 to 2,360) | 0.31 |
| 12 concurrent clones, last byte, ms | 1,090 (1,090 to 1,120) | 3,060 (2,890 to 3,110) | 0.36 |
| The same, CPU per clone, ms | 1,140 (1,100 to 1,170) | 3,380 (3,330 to 3,560) | 0.34 |
| Depth-1 clone, ms | 189 (117 to 238) | 541 (521 to 550) | 0.35 |
| Single-branch clone, ms | 658 (657 to 746) | 4,330 (3,770 to 4,350) | 0.15 |
| Blobless clone, ms | 461 (427 to 467) | 2,660 (2,640 to 2,770) | 0.17 |
| Incremental fetch, p50, ms | 9.8 (8.9 to 11.8) | 82 (81 to 85) | 0.12 |
| Ref poll, p50, ms | 5.0 (4.9 to 5.3) | 24.6 (24.2 to 24.6) | 0.21 |
| Small push, p50, ms | 41 (37 to 45) | 142 (140 to 143) | 0.29 |
| Hosting mix at 2 units per second, CPU per unit, s | 3.74 (3.66 to 5.26) | 13.7 (13.6 to 14.7) | 0.27 |

This run exposed two mistakes in the peer's tuning, which [peer-tuning.md](peer-tuning.md) describes: its fetches were
not thin, and its repacks ran for minutes. Its fetch and push figures above are therefore too high, and its CPU figures
for single clones and pushes are left out. With the fixes, its fetch p50 was 60 ms in a lightly loaded mix.

Importing 1 million generated objects with `git push --mirror` into a new cluster of 6 storage nodes and 2 front ends took
19.2 s (18.7 to 19.4). Stock git took 35.2 s (34.1 to 38.4) for the same push over `file://` and `git repack -adb`. That is
a ratio of 0.55, from 3 alternating runs on another 32-core machine.

## Ageing failed

Ageing by small pushes ran at 120 to 200 pushes per second, and was stopped at about 67,000 pushes because the disk was
filling. A push cost 141 storage requests and read 82 index keys. The cluster used 17.5 GB of disk.

## Against commit 4e23aca

Both ran on another 32-core machine, with 1 million objects, 100 forks,
3 storage nodes and 2 front ends, after 20 s of warm-up.

| | `baseline` | 4e23aca |
| --- | --- | --- |
| Mix at 6 units per second, CPU s per unit | 1.49 (1.42 to 1.53) | 1.04 (1.03 to 1.08) |
| Small pushes into one pool per second | 1,420 (1,390 to 1,460) | 1,810 (1,790 to 1,900) |
| 12 concurrent clones, last byte ms | 536 (535 to 550) | 411 (405 to 619) |
| The same, CPU ms per clone | 553 (548 to 585) | 353 (349 to 360) |
| 12 cold clones, last byte ms | 935 (852 to 940) | 576 (479 to 695) |
| The same, CPU ms per clone | 963 (869 to 983) | 545 (544 to 632) |
| Repeated clone, ms | 215 (197 to 222) | 178 (165 to 199) |
| Depth-1 clone, ms | 69 (65 to 70) | 56 (51 to 63) |
| Single-branch clone, ms | 346 (332 to 350) | 316 (299 to 317) |
| Blobless clone, ms | 211 (210 to 217) | 168 (155 to 172) |
| Incremental fetch, p50 ms | 4.0 (3.6 to 4.0) | 4.2 (3.4 to 4.3) |
| Ref poll, p50 ms | 1.7 (1.6 to 1.7) | 1.7 (1.5 to 1.8) |
| Small push, p50 ms | 18 (16 to 19) | 17 (15 to 18) |
| Fork, ms | 7.4 (7.2 to 8.1) | 7.9 (7.3 to 8.3) |
| Import, s | 9.1 (8.4 to 11.1) | 6.9 (6.4 to 7.6) |

Figures are the median and range of 3 alternating runs.
