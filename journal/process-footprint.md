# 260 processes on one machine

## Problem

200 front ends and 60 storage nodes have to share 64 GiB and 32 cores with the load generator: about 180 MiB each. A front
end had peaked at 224 MiB, and needs 600 MiB of heap to import 2 million objects. Nothing above 14 processes had run.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to import | Set up with few front ends and restart with 200; a heap option on `start-node`; a few larger front ends | `--large-frontends`. A real host would also send imports to a few large machines, and compaction follows the pushes there. All 80,000 set-up requests go to them too, so only they have to compile that code: the set-up takes 84 to 97 s. |
| Class metadata | Private per JVM; an AOT cache at a fixed address | The cache, from 32 nodes on. It saved about 24 MiB per process in [the earlier test](launcher-and-start-up.md), which is 6 GiB here. It is trained only up to the first health check, and made again at each start, so it is never stale. |
| Storage heap | An equal share, 58 MiB; overcommit | A limit of 192 MiB with a small initial heap. The memory budget follows the limit. The mean node ended at 140 MiB, below its share, and the largest at 302 MiB. The equal share was not tried. |

The machine's available memory fell to 5.3 GiB at its lowest, during the fault test. Threads (about 8,500) and sockets
(about 38,000) were no problem, although they were the expected ones.

## CPU is the limit

At 0.83 units per second, after 3 minutes of load, a profile of 40 small front ends showed:

| | Share of their CPU |
| --- | --- |
| JIT compilers | 52% |
| GC, over nine tenths of it in full collections | 9% |
| SHA-1 and SHA-256 | 6% |
| Re-encoding deltas, tree walks and planning | 3% |

| Attempt | Result | Kept |
| --- | --- | --- |
| C1 only | Not run: the SHA intrinsics need C2. | |
| A compiler directive that allows C2 only for the digests and CRC-32C, with low tier-4 thresholds so that other code soon drops its profiling | 10.6 cores instead of 14.9 at 0.83 units/s. At 2.5 units/s the machine was still saturated, with a poll p50 of 176 ms instead of 863. One run each, and this variant had 40,000 more polls as warm-up. | No. It sustained no higher rate that was tried, and would measure code that no deployment runs. Without its C2 threads, the default used 8.5 cores. |
| A young generation of a fifth of the heap, with larger survivor spaces (8c05cc0, b73c6a9) | A simulation of the allocations went from 11 full collections to 2. On the cluster, GC took 0.6 cores against 0.5 before. The prefetch size had changed in between. | No (d99699f) |

8.3 units per second on 23 free cores allow 2.8 CPU s per unit. Even without compilation, a unit costs about 11 through
front ends with 33 MiB caches, so no JVM option closes that gap. The same cluster sustained 8.3 through its three large front
ends, at 1.95. [capacity.md](../docs/capacity.md) has the figures.

## What the size found

Creating 50,000 forks from 64 clients lost one: it had been acknowledged, and was then not found. The stored name
reservations showed two forks with one member ID. That ID is a millisecond and 20 random bits, and the fork's write did not
require its cell to be absent, so the second fork replaced the first. 80b2845 adds the condition. The fault tests create
too few forks per millisecond to hit it.

## Cost against node count

| CPU with 60 storage nodes over 6 | Poll | Fetch | Push | Depth 1 | Clone |
| --- | --- | --- | --- | --- | --- |
| 8 clients, 700,000 objects, 5 runs | 0.97 | 1.09 | 1.49 | 1.22 | 1.14 |
| 32 clients, 200,000 objects, 3 runs | 1.16 | 1.15 | 1.58 | 1.23 | 1.29 |

In the first comparison the launcher gave the two clusters' front ends different collectors and processor counts. The guess
that this explained the push was wrong: the second used equal front ends. Storage requests per push are equal (11.6 and
11.9). Idle work explains the clone's ratio, but only about 2 ms of the push's 8.6. The 60 nodes were still using half a core
for C2 on average, and each gets a tenth of the writes, so fewer share an fsync or a wake-up. [request-cost.md](request-cost.md) separates them.

## Is a question left for many machines?

Yes, one: do 200 front ends with a core and a real cache each sustain 8.3 units per second over a real network? One machine
shows that the storage nodes, the metadata and the connection count allow it, and that three such front ends suffice. It cannot
show network latency, or 60 Gbit/s between machines. The smallest useful test is about 260 cores with that much bandwidth.
It was not run.
