# Scheduling clones on a saturated front end

## Problem

[On the fleet](where-the-time-goes-on-the-fleet.md) at 30 times the customer's rate, 942 of 1,950 requests waited for a CPU permit while the machines were 20% idle. A depth-1 clone's
first byte took 25 s at p99, and full clones ran at 16 MB/s at p10. One front end pinned to 2 cores with its agent reproduced it: 9 of its 12 requests waited for a permit. The code had three causes.

1. On 2 cores, any run-queue delay lowered the limit to one permit.
2. A pack kept that permit while it waited for its chunks, or for its [checkpoint](pack-checkpoints.md).
3. All streams had equal turns. Depth-1 clones then lasted long enough to fill their 16 slots, and the next one waited for a slot.

## Method

Ten front ends ran at once on an idle machine with 32 AMD EPYC cores, each pinned to 2 cores with its agent, and each with another variant. They shared 3 storage nodes and the
`fleet` workload with 2 million objects and 400 repositories, and had 900 MiB of cache. All agents sent the same clones at the same times. Each front end had a driver of its own, with
a different share of the small requests. Two rounds had new JVMs, other positions of the variants, and phases of 35 s, the first for warm-up. A front end sends 400 MB/s at load 0.65, as on the fleet at 30x.
Depth-1 packs average 40 MB and full ones 340 MB, a quarter of the fleet's. A phase has about 20 full clones, so their p10 is coarse. No request failed.

## Result

Two front ends had each of the first two rows. The second round:

| Load 0.65; 0.85 | Depth-1 first byte, p99 ms | Depth-1, MB/s at p10 | Full clone, MB/s at p10 | Poll, p99 ms |
| --- | --- | --- | --- | --- |
| Before (03112f40) | 192, 1,610; 15,500, 15,000 | 56, 18; 13, 12 | 58, 40; 18, 19 | 48, 52; 44, 46 |
| After | 225, 223; 206, 285 | 145, 134; 41, 41 | 92, 80; 22, 23 | 45, 44; 48, 63 |
| After, without the short kernel slices: as on main | 166; 215 | 154; 58 | 93; 23 | 46; 54 |
| After, with equal turns | 210; 3,260 | 72; 21 | 67; 24 | 39; 55 |

The first round followed the set-up at once, and its front ends were saturated at both loads.

| Load 0.65; 0.85 | Depth-1 first byte, p99 ms | Depth-1, MB/s at p10 | Full clone, MB/s at p10 | Poll, p99 ms |
| --- | --- | --- | --- | --- |
| Before | 72,900, 2,990; 42,400, 3,180 | 9, 14; 10, 16 | 12, 18; 13, 21 | 88, 54; 77, 55 |
| After | 695, 302; 2,880, 613 | 38, 82; 21, 31 | **6**, 24; 21, 39 | **176, 160; 116**, 91 |
| As on main | 372; 298 | 82; 41 | 31; 50 | **135**; 74 |
| With equal turns | 1,070; 1,190 | 21; 26 | 25; 37 | 111; 70 |

So a second permit can double a poll's p99 on a saturated machine, and the longest clones pay for the short ones: on a front end with many small requests, one
full clone's first byte took 9 s. Load 0.85 is about what 2 cores can serve beside their agent, so no order gives a full clone 100 MB/s there.

## Each change by itself

An earlier run had the same method. This is its second round at load 0.65. The hypervisor withheld much of the first, in which only the variants with two permits kept up.

| Variant | Depth-1, MB/s at p10; p50 | Full clone | Poll, p99 ms |
| --- | --- | --- | --- |
| Before | 45; 89 | 63; 81 | 50 |
| No permit during a wait for chunks | 45; 95 | 49; 81 | 47 |
| That, and a delay of 1 ms per remaining MB between turns | 54; 143 | 64; 119 | 39 |
| That, and two permits | 65; 169 | 69; 115 | 149 |
| That, and `Thread.yield` every 100 µs | 46; 137 | 65; 113 | 54 |

- **Storage waits** gained nothing here, where storage is on loopback. A fleet's machine receives 240 to 380 MB/s, so its uncached clones mostly wait. That was not measured.
- **A delay that is linear in the size** did not prevent the queue for slots at load 0.9 (18 s and more), and no one factor suits packs of 10 MB and of 2 GB. The delay is now 500 ms per doubling of the remaining work, up to 5 s.
  It is multiplied by the recent CPU share of the subject and pool, so a flood of short packs cannot starve another subject's long one. A task of unknown size is expected to need as much again as it has used.
- **Yielding** protects polls, but gives the CPU time to any other process.

## What failed: short kernel slices

Since Linux 6.12, a waking thread preempts one with longer time slices. c30ee17c gave the event loops and carriers slices of 200 µs through `sched_setattr`, and f1d4ac4e removed that. The first run had
shown a poll's p99 fall from 149 to 70 ms, but the slow variants had the two drivers with the most popular repositories. A paired run switched the slices each second, for 2,100 polls: 14.0, 39 and 69 ms at p50, p90 and p99
without, and 12.9, 35 and 91 with. That does not pay for a raw system call with a number per architecture.

## Passing a queued clone to a peer: not built

Clients reach front ends only through the load balancer, so the saturated one would have to relay the pack. In [the profiles](streamed-packs.md#the-third-pass), receiving, decrypting, encrypting and sending take 0.54 to 0.69 CPU s per GB
without any copy or wake-up. Serving a cached pack takes 0.56 with a checkpoint and 1.06 without. So a relay saves at most 0.5, nothing for most depth-1 clones, and adds the peer's whole cost and a network hop. The relay itself was not timed.
A load balancer that picks the front end with the fewest connections should avoid a saturated one at no such cost; that was not measured.

## The heap

A front end started with its whole heap, but G1 shrank it from 1,228 to 516 MiB after a marking, and then marked every 5 s. With `-XX:MaxHeapFreeRatio=100`, the collector's threads took 1.9 to 2.9 CPU s in the second round
instead of 6.0 to 7.8, of about 120 for the process. In the first they took 4.3 to 6.8 instead of 6.3 to 7.9. Regions of 8 MiB added nothing.

## The agents

Two concurrent cached clones of 477 MB, on a busy machine, in CPU s per GB. Each figure is the median of 4 rounds, and the clients alternated.

| Client | User | Kernel |
| --- | --- | --- |
| Conscrypt's `SSLSocket`, and a ring of 48 packet buffers | 1.11 | 0.60 |
| A client in Go, with `crypto/tls` and the same check of the trailer | 1.15 | 0.58 |
| The first, over a buffer of 128 KiB | 1.35 | 0.35 |
| Netty's engine on a direct buffer of 256 KiB, and one packet buffer: kept | 1.02 | 0.31 |

I expected Go to be far cheaper per byte. SHA-1 is now 60% of an agent's time, and it is the check. Netty's client offers certificate compression, and the front ends then spent a sixth of each handshake in deflate. Both sides now have it off.

## Next steps

1. Run the fleet again. Only it has slow storage reads and machines of unequal speed.
2. Check the polls there, now that [streams yield to small requests](tenant-isolation.md#streams).
3. Re-encoding a shallow pack still holds its permit while it reads from storage, and so does the first window of a large blob in a thin pack.
