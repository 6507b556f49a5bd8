# The measurements of release 0.1.0

These runs had 2 million objects, no TLS unless stated, and that release's benchmark, whose defaults differ from today's.

On 16 cores, with 3 replicas and one storage node down, packtable sustained **6.1 units of the hosting mix per second** for
1,000 units, on a busy host. Tuned, unreplicated stock git with a response cache sustained **1.25** at best, on a quiet one.
That is 4.9 times the rate. In alternating runs, packtable used a fifth of git's CPU per unit. One unit is 1 full clone,
7 pushes, 10 depth-1 clones, 25 fetches and 70 ref polls: about 0.9 GB of packs.

[Some goals are missed](#missed-goals): 8.3 units per second on a busy host, the push rate of one pool, clones through empty
caches, and the p99 while a storage node restarts.

## Conditions

| | |
| --- | --- |
| Machine | One virtual machine: 32 AMD EPYC cores, 64 GiB, loopback network. Servers on 16 cores, clients on the other 16. The host is shared, and its hypervisor stole 0 to 6 cores. |
| packtable | 6 storage nodes; 8 front ends with 3 GiB of heap and 1 GiB of cache each; a grace period of 15 s |
| git | 2.56 behind lighttpd, with or without its cache, whichever is faster. [benchmark.md](../docs/benchmark.md) has its tuning and the workload. |
| Data | 2 million objects from a seed that was not used for tuning; 1,000 forks aged by 100,000 pushes; 100 small repositories |

```
bin/packtable-bench run --seed 9283 --systems packtable,git,git-cached --grace-seconds 15 --seconds 10 \
    --cluster-option=--frontend-heap=3GiB --cluster-option=--frontend-cache=1GiB --warm-up-seconds 72 \
    --search-from packtable=8.3,git-cached=1.25 --scenarios small-repositories,repeated-clone,sample-packs,mix,long-mix \
    --scenarios requests,clones,concurrent-clones,fork,faults,push-rate,cold-clones
```

Figures are the median and range of 3 alternating runs unless stated. Those of commits 064b2ec and 23b3218 used seed 9283,
and those of ce6bf9c seed 7351. A bold figure in a table misses its goal. Every
advertisement, pack trailer and object count was checked, and none was wrong. A pack of each kind passed
`git index-pack` with its fsck checks, and had the expected object IDs.

## The hosting mix

| Commit 064b2ec | packtable, 1,000 units, 1 run | packtable, searches | git with cache, searches | Limit |
| --- | --- | --- | --- | --- |
| Sustained units per second | 6.10 | 6.59 (6.10 to 8.30) | 0.58 (0.58 to 0.73) | |
| CPU seconds per unit | 2.03 | 2.07 (1.84 to 2.31) | 10.5 (9.71 to 11.0) | |
| Ref poll, p99 ms | 31 | 65 (32 to 75) | 49 (47 to 52) | 100 |
| Incremental fetch, p99 ms | 86 | 173 (87 to 182) | 118 (100 to 133) | 500 |
| Small push, p99 ms | 125 | 255 (122 to 318) | 289 (276 to 294) | 500 |
| Depth-1 clone's first byte, p99 ms | 276 | 509 (344 to 577) | 184 (175 to 253) | 1,000 |
| Full clone's first byte, p99 ms | 94 | 201 (109 to 229) | 847 (814 to 961) | 1,000 |

Only in the run of 1,000 units does every p99 have 1,000 samples. It offers the lowest result of the searches, whose runs
last 10 s for packtable and 48 units for git. packtable's compactions count; git's full repack after ageing does not.
packtable's CPU per unit is up to a third higher in the first minutes after a start.

The host was busy during those runs: it stole about 1 core, and up to 6. git then missed the limit on a clone's first byte
with over half of its cores idle, so the headline uses git's best search on a quiet host instead. The quiet searches ran just
before, on the same repositories, with at most 0.2 cores stolen. Their commit differs only in the REST API.

| Commit 23b3218, every search | packtable | git with cache |
| --- | --- | --- |
| Sustained units per second | 10.5, 9.68, 9.68 | 1.25, 1.16 |
| CPU seconds per unit | 1.52, 1.62, 1.66 | 7.97, 8.73 |

| Variant, at commit 73229df | Units per second | CPU s per unit |
| --- | --- | --- |
| packtable with TLS | 5.83 (5.00 to 6.30) | 2.48 (2.32 to 2.96) |
| git with cache and TLS | 1.04 (1.04 to 1.12) | 9.34 (9.32 to 9.52) |
| packtable with caches of 128 MiB | 3.03 (3.03 to 3.82) | 3.86 (3.24 to 4.47) |
| git without its cache | 0.95 (0.88 to 1.03) | 11.7 (11.7 to 11.8) |

In the last two rows the clients had 8 cores, and other benchmarks used the remaining 8.

The plot has every run of commit 064b2ec.

![p99 latency against load, per request kind](latency.svg)

## Single requests

A push precedes each clone, except in the repeated clone. Polls, fetches and pushes have 1,000 samples per run. Starting a
process takes 3 to 5 ms on this machine, which counts against git's small requests.

| ms, at commit ce6bf9c | packtable | git | Ratio | Goal |
| --- | --- | --- | --- | --- |
| 12 concurrent full clones, last byte | 716 (669 to 746) | 3,050 (3,030 to 3,320) | 0.23 | 0.25 |
| The same, CPU per clone | 609 (608 to 639) | 2,920 (2,910 to 2,940) | 0.21 | 0.25 |
| 12 clones through restarted front ends, last byte | 2,480 (2,020 to 2,600) | 3,360 (3,090 to 3,640) | **0.74** | 0.5 |
| The same, CPU per clone | 2,880 (2,500 to 3,270) | 3,020 (2,950 to 3,230) | **0.95** | 0.5 |
| The same, object-index keys read | none | | | 0.1% |
| Depth-1 clone | 118 (109 to 125) | 563 (507 to 567) | 0.21 | 0.25 |
| The same, CPU | 158 (139 to 192) | 705 (648 to 707) | 0.22 | 0.25 |
| Single-branch clone | 595 (590 to 605) | 4,380 (4,030 to 4,890) | 0.14 | 0.25 |
| The same, CPU | 618 (613 to 622) | 5,320 (5,060 to 5,890) | 0.12 | 0.25 |
| Blobless clone | 276 (261 to 284) | 2,170 (1,930 to 2,290) | 0.13 | 0.25 |
| The same, CPU | 322 (315 to 382) | 2,630 (2,360 to 2,760) | 0.12 | 0.25 |
| Pack bytes, by request kind | | | 0.90 to 0.99 | 1.1 |

| ms, at commit 064b2ec | packtable | git | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Repeated clone | 394 (376 to 397) | 510 (464 to 545) | 0.77 | 1 |
| Incremental fetch, p50 | 5.7 (5.1 to 5.9) | 43 (42 to 50) | 0.13 | 0.25 |
| The same, p99 | 15 (13 to 15) | 78 (76 to 82) | 0.19 | 0.25 |
| The same, CPU | 6.8 (6.0 to 7.4) | 49 (48 to 53) | 0.14 | 0.25 |
| Ref poll, p50 | 2.4 (2.2 to 2.8) | 17.1 (16.9 to 19.4) | 0.14 | 0.5 |
| The same, p99 | 4.8 (4.0 to 4.9) | 24 (22 to 25) | 0.20 | 0.5 |
| Small push, p50 | 19 (18 to 21) | 130 (126 to 130) | 0.15 | 0.5 |
| The same, p99 | 36 (32 to 37) | 166 (159 to 166) | 0.22 | 0.5 |
| Small repositories, p50, by request kind | 1.9 to 21 | 15 to 52 | 0.12 to 0.50 | 1 |

## Real repositories

`--source GIT_DIR --forks 100 --ageing-pushes 2000 --small-repositories 20 --storage-nodes 3 --frontends 2`, at commit
4e23aca. The rows with 12 clones had the whole machine. For the others, both repositories ran at once, each with servers on
10 cores and clients on 6. A cell has packtable's median and worst run, git's median, and the ratio of the medians.

| ms | git/git | rails/rails |
| --- | --- | --- |
| 12 concurrent full clones, last byte | 498 (509) / 2,190 = 0.23 | 484 (491) / 2,650 = 0.18 |
| The same, CPU per clone | 438 (451) / 2,130 = 0.21 | 426 (456) / 2,710 = 0.16 |
| 12 clones through restarted front ends, last byte | 676 (710) / 2,290 = 0.30 | 709 (791) / 2,630 = 0.27 |
| The same, CPU per clone | 707 (717) / 2,120 = 0.33 | 771 (828) / 2,630 = 0.29 |
| Repeated clone | 228 (238) / 404 = 0.56 | 206 (216) / 377 = 0.55 |
| Depth-1 clone | 33 (38) / 1,200 = 0.03 | 30 (33) / 522 = 0.06 |
| The same, CPU | 38 (41) / 1,250 = 0.03 | 36 (36) / 563 = 0.06 |
| Single-branch clone | 430 (446) / 2,020 = 0.21 | 411 (462) / 2,210 = 0.19 |
| The same, CPU | 433 (508) / 2,640 = 0.16 | 404 (466) / 2,630 = 0.15 |
| Blobless clone | 166 (178) / 923 = 0.18 | 186 (199) / 2,080 = 0.09 |
| The same, CPU | 200 (213) / 1,100 = 0.18 | 203 (217) / 2,280 = 0.09 |
| Incremental fetch, p50 | 7.7 (10) / 40 = 0.19 | 6.4 (7.1) / 45 = 0.14 |
| The same, p99 | 15 (21) / 78 = 0.19 | 11 (13) / 76 = 0.15 |
| The same, CPU | 4.1 (6.0) / 44 = 0.09 | 4.0 (4.2) / 47 = 0.09 |
| The same, pack kB | 30 (30) / 31 = 0.94 | 33 (33) / 35 = 0.94 |
| Ref poll, p50 | 3.0 (3.0) / 20 = 0.15 | 3.7 (4.0) / 24 = 0.16 |
| The same, p99 | 5.9 (6.8) / 32 = 0.18 | 7.8 (8.5) / 40 = 0.19 |
| Small push, p50 | 29 (34) / 163 = 0.18 | 30 (31) / 125 = 0.24 |
| The same, p99 | 55 (67) / 200 = 0.28 | 50 (54) / 164 = 0.30 |

Every row meets its goal. The packs of clones have 0.98 to 1.01 times git's bytes, and cold clones read no index key.

## Whole `git clone`

The client's `index-pack` takes nearly all of the time. Client and servers shared 4 cores, at commit 73229df.

| `git clone --bare`, s | packtable | git | Ratio (goal: 1) |
| --- | --- | --- | --- |
| 2 million objects, without forks | 26.7 (24.2 to 28.3) | 25.7 (25.1 to 27.2) | **1.04** |
| git/git | 17.8 (16.9 to 19.1) | 18.1 (15.9 to 20.7) | 0.98 |
| rails/rails | 18.1 (17.4 to 18.5) | 19.2 (18.7 to 20.1) | 0.94 |

## JGit's server

JGit 7.8 does not use an alternate's bitmaps, so it served the 2 million objects without forks, from local disk. Clones ran
one at a time on 12 cores, and fetches from 8 clients on 6. Other benchmarks used the rest of the machine.

| ms | JGit, time | git, time | JGit, CPU | git, CPU |
| --- | --- | --- | --- | --- |
| Full clone | 998 (933 to 1,030) | 2,040 (1,720 to 2,310) | 1,020 | 2,890 |
| Depth-1 clone | 347 (328 to 385) | 449 (424 to 488) | 683 | 570 |
| Single-branch clone | 8,330 (7,970 to 10,600) | 3,580 (2,910 to 3,880) | 8,560 | 4,830 |
| Blobless clone | 6,230 (5,870 to 6,890) | 2,070 (1,930 to 2,160) | 6,320 | 2,520 |
| Incremental fetch, p50 | 54 (48 to 56) | 81 (75 to 84) | 41 | 57 |

So JGit beats git on a full clone of an unforked repository. packtable serves one of an aged fork in 545 ms and 653 ms of CPU.

## Faults and overload

At commit ce6bf9c, the busiest storage node fails at 7.12 units per second, which that commit sustained.
The ratio is for the request kind whose p99 rose most, from 3 to
13 s after the fault. For the four healthy runs it is 1.0 to 1.9.

| The node is | Failed requests | Slowest poll in the first 3 s | p99 over healthy p99 (goal: 2) |
| --- | --- | --- | --- |
| Killed | 0 | 1.02 s | 1.4 (1.2 to 1.4) |
| Paused | 0 | 0.48 s | 1.9 (0.9 to 2.0) |
| Restarted stale | 0 | 0.14 s | **7.5** (2.1 to 15) |
| Restarted empty; ready after 73 to 82 s, mostly without load | 0 | 0.26 s | 1.7 (1.6 to **7.4**) |

With 3 times the sustained rate offered for 10 s (commit f5b0043, seed 4217), each request kind kept 116% to 132% of its
sustained goodput (goal: 80%). No process exited. 2% to 14% of the requests failed; the sampled errors were HTTP 503.
Accepted polls had a p99 of 8 to 12 s. Afterwards, the limits held in the first 10 s run once, and in the second twice.

## Writes

| | packtable | git | Goal |
| --- | --- | --- | --- |
| Small pushes into one pool per second, on 32 cores shared with the clients, at commit ce6bf9c | **1,200** (1,140 to 1,260) | 244 (232 to 256) | 2,000 |
| Import of 2 million objects, s ¹ | 17.4 (15.1 to 18.8), at 1.8 times git's CPU | 66.9 (65.2 to 69.4) | half of git |
| Import of git/git, s ¹ | 8.7 (8.3 to 14.6) | 35.4 and 37.5 | |
| Import of rails/rails, s ¹ | 10.0 (9.6 to 13.5) | 32.8 and 34.7 | |
| Push of 506,013 duplicates (127 MB), s ² | 3.5 (3.2 to 3.8) | 39.5 (38.4 to 41.4) | half of git |
| The same under 62,048 rebased commits, s ² | 12.6, writing 35% of the bytes | 44.8 | |
| Push of 356,520 duplicates of git/git, s ³ | 4.9 and 5.5 | 59.0 | |
| Push of 536,963 duplicates of rails/rails, s ³ | 3.4 (2.7 to 4.2) | 39.4 and 40.7 | |
| Chunk bytes written by a push of duplicates | none | | 1% |
| Fork with 50,000 refs, at commit ce6bf9c | 8.5 ms (8.3 to 11); 1.1 KB per replica | | 50 ms, 4 KiB |

A cell without a range lists every run.

1. On 16 cores shared with the client. The 2 million objects ran at commit f6a800c.
2. On 5 shared cores and tmpfs, with seed 4217, at commit f5b0043. A cold clone of the rebased fork reads no index key.
3. On 8 shared cores.

## Ageing and garbage collection

| | packtable | Goal |
| --- | --- | --- |
| Aged pool over a fresh import, full clone ¹ | Time 0.79 (0.78 to 0.88); CPU 0.63 (0.55 to 0.79) | 1.25 |
| The same, depth-1 clone | Time 0.90 (0.85 to 1.09); CPU 0.96 (0.89 to 1.09) | 1.25 |
| The same, incremental fetch | Time 1.05 (1.01 to **1.41**); CPU 1.09 (1.02 to 1.14) | 1.25 |
| Write amplification of 100,000 pushes (442 MB), 1 run at commit 23b3218 | Per pushed byte and replica, 9.3 bytes of chunks and 20.4 bytes to disk | |
| GC under load, after deleting the first repository and 500 of 1,000 forks, 1 run ² | No failed request. The pool went from 974 to 794 MB. The survivors pass `git fsck`. | |
| Disk of all nodes, before and 30 s after the grace period ² | 3,560 and 3,040 MB: 97% of what the pool shrank by | freed |
| Pool after GC over a fresh import of the survivors ³ | 1.00 in each run | 1.1 |

1. `--scenarios ageing --grace-seconds 5`, at commit 73229df. The two pools compete for the same caches, which the aged one
   filled first; that probably favours its full clones.
2. `--scenarios gc --fork-commits 200 --frontends 2`, seed 1, on tmpfs, at commit f5b0043.
3. The same with 200 forks of 50,000 objects on 3 storage nodes, on disk, at commit 5c9b975.

Replaced chunks stay on disk for the grace period. Pushing and compacting the fresh copy took 10 GB at its peak, and 5 GB
afterwards.

## Rooflines

A pack costs at least 0.75 CPU s per GB: one SHA-1 pass and one socket write. With a cached trailer it costs 0.31. Reading
it from a storage node adds a SHA-256 pass and a hop, for about 1.9 in all.

| CPU ms | Floor | Measured, all processes |
| --- | --- | --- |
| Full clone, 477 MB | 360 | 609 |
| The same through an empty cache | 900 | 2,880 |
| Blobless clone, 222 MB | 165 | 322 |
| Depth-1 clone, 59 MB | 44 | 158 |
| Incremental fetch | 0.9, the store's work without a network | 6.8 |
| Ref poll | not computed: two HTTP requests and their Raft reads | 1.8 |
| Small push, at saturation | 9, estimated from a profile | 17 |
| One unit of the mix | 500, for its packs alone | 2,030 |

## Missed goals

| Goal | Cause |
| --- | --- |
| 8.3 units per second, reached in every search on a quiet host and in one of three on a busy one | CPU: on the busy host, the servers use 14.6 to 15.5 of their 16 cores at that rate. |
| 2,000 pushes per second | CPU, and then compaction. A push costs 15 to 17 ms with 8 front ends, each of which rebuilds the same delta chains. A pool's compaction gets a quarter of a core on the saturated machine, so its backlog throttles pushes for up to a third of their latency. [Without the throttle](small-push-cost.md#what-pushes-wait-for) the rate is a quarter higher. |
| Clones through empty caches | CPU: they keep 14 of 16 cores busy. Each front end reads and hashes the pack's chunks for itself, so 12 clones through 8 share little. JIT compilation after the restart is a sixth to a quarter of the CPU. The real repositories meet the goal with 2 front ends. |
| p99 while a node restarts | Probably [full GCs in the front ends](full-gc-pauses.md). They have had a larger G1 reserve since commit 03e2015, and had no full GC in the runs of 23b3218 and 064b2ec. The faults were not measured again. The starting JVM also takes 0.6 to 1.6 cores where at most 2.3 are idle, which raised the p99 of polls by up to 2.6 times. |
| `git clone` of 2 million objects | The difference is within the range of the runs. |
| Pack bytes of a fetch inside imported history, which the workload does not send | 0.8 to 2.2 times git's. Only large entries get a new delta, against one candidate base. |

The mix, the push rate and the faults were not measured on real repositories. [capacity.md](../docs/capacity.md) has the
cluster of 260 processes.

## 8 million objects

```
options='--systems packtable --objects 8000000 --forks 11 --ageing-pushes 0 --small-repositories 10
    --storage-nodes 3 --frontends 1 --cluster-option=--frontend-cache=256MiB'
bin/packtable-bench run $options --scenarios set-up --cluster-option=--frontend-heap=3328MiB
bin/packtable-bench run $options --scenarios clone-storm --repeats 1 --warm-up-seconds 50 \
    --cluster-option=--frontend-heap=1GiB --cluster-option=--jvm-option=-Xmx768m
```

The history's pack has 1.74 GB. At commit eb67307, one run imported and forked it in 47 s, with at most 3,683 MiB of
anonymous memory in the front end (goal: 4 GiB). The spool is a mapped file, and is not counted.

Twelve clients then clone it at once through one restarted front end, which also serves the polls and pushes of 8.3 units
per second. The servers have 16 cores.

| | Median and range of 3 runs | Goal |
| --- | --- | --- |
| Last byte of the 12 clones, s | 6.25 (6.24 to 6.40) | |
| Peak resident memory of the front end, MiB | 1,080 (1,020 to 1,080) | 1,024 plus the cache's 256 |
| Ref poll, p99 ms, of about 3,700 | 24 (21 to 31) | 100 |
| Small push, p99 ms, of about 380 | 144 (135 to 148) | 500 |

No request failed. Beside stock git, at the earlier commit ae58b5d, such clones took **0.76** of git's time, for a goal of
0.5. They are bound by CPU, since every byte is read from a storage node and hashed twice.
