# Pushes behind a compaction backlog

Late in 0.2.0, one pool of 300,000 objects took 945 pushes per second where release 0.1.0 (3540191) took 1,340. That is one
run of each, with a profiler attached, and the new front ends had half the heap.

## What the profile showed

These are JFR samples of one front end, of about 2,900 on each side.

| Code | 0.1.0 | Before | Change in 331a42b |
| --- | --- | --- | --- |
| `CompactionPolicy.selectDue`, twice per throttled push | 22 | 254 | It is skipped while a compaction is already scheduled. |
| `Pool.partition`, mostly for `RefTargetCheck`, scanning every segment | about 15 | 108 | Dense segments are found by binary search. |
| `PushValidator.findNonFastForwards`, building the graph nodes a second time | | 37 | It first follows up to 64 first parents in the pack. |

The first two are linear in the segment count, and the samples in `throttlePush` show that the pool had over 4,096 segments.
I inferred the cause from the code, since the profiled front end compacted little: the delta search ran on one thread under
the minor lease, so nothing else was merged meanwhile. A search of over 2 MiB now takes the major lease. If that is taken, the
compaction runs without a search, and its entries keep their deltas until a later large compaction includes them. The 2 MiB
are not tuned.

Skipping the search whenever a compaction has many inputs was rejected. A burst of pushes without deltas could then be merged
into the oldest segment, which is not searched again until the pool has grown by a quarter.

The fsck rules, `PayloadCheck`, the lease's schema check and the router's name patterns were suspected too. None was prominent
in the profile.

## The gain

The four changes were timed only together. All figures below are medians and ranges of three alternating runs on 32 cores of
an AMD EPYC, which also ran the clients. Each run started from a copy of the same set-up directory.

```sh
bin/packtable-bench run --systems packtable --tls --frontend-mebibytes 8192 --objects 300000 --seed 6143 --forks 100 \
    --ageing-pushes 500 --small-repositories 2 --storage-nodes 3 --frontends 2 --grace-seconds 15 \
    --warm-up-seconds 10 --repeats 2 --seconds 7 --scenarios push-rate
```

| 256 clients, one pool | 7e032bf | 331a42b |
| --- | --- | --- |
| Pushes per second | 1,050 (990 to 1,070) | 1,390 (1,370 to 1,460) |
| CPU per push, ms | 18.1 (17.3 to 19.8) | 14.9 (14.1 to 15.0) |
| p99, ms | 508 (486 to 549) | 356 (352 to 376) |

## Beside release 0.1.0

The command had `--objects 1000000 --ageing-pushes 1000 --warm-up-seconds 15 --seconds 6` and
`--scenarios concurrent-clones,requests,push-rate`. For the same heap and transport, 0.1.0 had
`--cluster-option=--mutual-tls --cluster-option=--frontend-heap=2457MiB` instead of `--frontend-mebibytes`.

| | 3540191 | be2a64d |
| --- | --- | --- |
| 12 concurrent clones: time, ms | 575 (539 to 774) | 546 (507 to 565) |
| 12 concurrent clones: CPU per clone, ms | 583 (568 to 646) | 471 (449 to 504) |
| Incremental fetch: p50, ms | 6.53 (6.22 to 7.88) | 6.48 (6.44 to 7.46) |
| Incremental fetch: CPU, ms | 4.12 (4.03 to 5.12) | 4.29 (4.13 to 5.07) |
| Small push: p50, ms | 21.6 (20.9 to 24.4) | 21.6 (21.6 to 23.2) |
| Small push: CPU, ms | 27.2 (25.5 to 32.9) | 27.3 (26.9 to 28.8) |
| One pool: pushes per second | 1,520 (1,240 to 1,570) | 1,500 (1,350 to 1,570) |
| One pool: CPU per push, ms | 12.5 (11.9 to 14.2) | 13.0 (12.7 to 13.8) |

Only the CPU of a clone differs by more than the noise. The host was busy during the first run of 0.1.0, which is the slow end
of each of its ranges. Beside its other two runs, a fetch and a push use 3 to 7% more CPU, and an earlier single pair with a
profiler gave 1,540 and 1,370 pushes per second. So a small cost probably remains. The candidates are the event feed's read
after each push, the delta search, and the storage nodes' reads on virtual threads. They were not measured apart.

The set-up ran once per side. Import and forks took 15 s in 0.1.0 and 13 s now, and ageing ran at 223 and 215 pushes per
second, or 262 and 215 in the earlier pair. Before this change, a noisy run on 8 million objects had aged at 218 pushes per
second against 500, and had taken 170 s against 90 for import and forks. That was not repeated, and is not explained.
