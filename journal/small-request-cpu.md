# The CPU time of small requests

## Problem

[On the fleet](where-the-time-goes-on-the-fleet.md), 70 polls, 25 fetches and 7 pushes cost 1.5 s, for a goal of 0.35. In the busy repository, a request cost 6.4 ms, 8.5 times the limit.

## Method

Two shapes ran on 8 cores of a machine with a load average of 40 to 120. Runs in sequence differed by more than any change, so one cluster had a front end of each build, with random balancing, TLS and no affinity.
Two equal builds then differed by 4%. The builds differ only in the changes below, less the last one.

| Shape | Load | Front ends |
| --- | --- | --- |
| Busy | `--workload busy --objects 1500000 --refs 50000 --writers 500`, 500 requests a second, 40 s after 60 s | 2 GiB of heap |
| Sparse | `--workload fleet --objects 400000 --repositories 4000 --no-clones`, 11 requests a second each, the first minute after ready | 1.2 GiB, 2 visible cores, 45 s of warm-up |

## Where the time went

| Share of a front end's CPU | Fleet profile | Sparse | Busy |
| --- | --- | --- | --- |
| Event loops: TLS, sockets, selectors, HTTP and RPC codecs | 41% | 48% | 40% |
| Fetch and push, with their storage calls | About 15% | About 17% | About 35% |
| Compiler, left out of the other two columns | 6% | A further 18% to 65% | A further 7% |

**In the sparse shape, the cost follows thread wake-ups.** A request woke the front end's threads 33 times and the storage nodes' 20 times, at 130 to 180 µs each. By leaf frame, 53% of a front end's time was in the kernel
and in native code, 30% in fully compiled Java, and 17% in code that was still being profiled. No method of the project had over 1.5%.

The storage calls of that shape, with 6 front ends and 3 storage nodes, were 2.7 per request. These shares are from an overloaded run:

| Call | Share |
| --- | --- |
| The repository's state: for a list of refs; a fetch; a push | 29%; 9%; 4% |
| Its name | 6% |
| A fetch's haves, from a quorum | 8% |
| A fetch's data chunks | 10% |
| A push's index cells, segment and commit | 14% |
| Periodic tasks and the event signal | 3% |
| Headers, graph pages, delta bases and maintenance | 17% |

The fleet's 6.3 calls were not traced. With 32 times the front ends and ten times the repositories, more names and headers miss the cache, and fewer reads share a tablet.

**An idle front end** took 6 ms of CPU a second, and made 2.8 storage calls: 1.2 for the GC queue, and 0.5 each for rate limits and the tablet map. At ten requests a second, that is 0.6 ms of each.
An idle storage node with 24 Raft groups took 31 ms. Scraping the metrics was 3% of the fleet's profile.

**In the busy shape,** plain fetches compared trees for 6% of the CPU, and indexed the results for 3% more. Every entry that they re-encoded was one that is stored whole to cut a chain at 50 deltas, and whose previous version was in the pack or the client's.

## Changes

| Change | Its own gain |
| --- | --- |
| A cut chain's first object takes an earlier version in the pack as its base | Plain fetches compare no tree for it. Streaming a pack fell from 16% to 8% of the busy profile. In 22 fetches of jgit and netty, packs grew by at most 3.5%, and mostly by under 0.3%. |
| A thin pack of up to 32,768 objects keeps all offsets | It decodes no segment's bitmap of bases, which was 2.5% of the busy repository at full size. |
| A comparison tests each ID against the caches once | Not measured apart |
| A want is first compared with the default branch | Not measured apart. The scan that it mostly replaces was 1.7% of the busy profile. |
| A connection cancels its timeout check when it becomes idle | 0.5 fewer wake-ups per request with 3 storage nodes. With 60, nearly every call had one. |
| Below 500 runs a second, a small Git request starts on the event loop | 3.3 fewer wake-ups per request, and 5% less CPU of the loops and carriers, in one run |
| The warm-up fetches from stored repositories, and hashes random bytes | After ready, a third as much bytecode was compiled again, and the compiler took 14% less, in one run with a starved warm-up. |
| The headers of a base's chain are read in one batch | A cold fetch of 10 commits takes 8 to 10 round trips at p90 instead of 9 to 13. The worst fetch of one commit of rails takes 9 instead of 24. |

A front end's CPU milliseconds per request, before and after, in three runs each:

| | Before | After |
| --- | --- | --- |
| Busy, without the compiler | 4.23, 4.01, 3.61 | 3.76, 3.48, 3.25 |
| Sparse, without the compiler | 8.25, 8.81, 7.97 | 7.48, 7.18, 7.79 |
| Sparse, the compiler | 3.91, 4.88, 5.31 | 2.66, 3.46, 4.23 |

## Failures and options not built

- **The first change made cold fetches slower:** 18 round trips at p90 for rails instead of 13. The comparison had loaded the headers that the base's chain needs. The last change repairs that.
- **Lower thresholds for the optimizing compiler** saved 0.8 ms per request and added 0.7 ms of compilation. **No uncommon traps** left 14 deoptimizations instead of 88, for 13% less compilation, in one run. Neither was kept.
- **Writing small responses from the request's thread** would save 2.6 wake-ups, an estimated 3%, but needs an HTTP encoder outside Netty's pipeline.
- **Reading the haves from one replica first** saves one call, and costs a client with unpushed commits a round trip.

## What stands in the way

The goal of 0.35 s is missed by far: these changes take a tenth to a fifth off a front end, and the fleet was not run again. A git command has a TLS handshake, two or three HTTP exchanges and a linearizable read, and
each message wakes a thread whose code and data have left the processor's caches. The busy shape has larger fetches, and yet its requests cost half as much, at 250 a second per front end instead of 11. Fewer and busier front ends would gain more than any change here.

## Next steps

1. Each storage round trip wakes the JDK's timer thread twice, for the hedge delay: 3% of the sparse shape. A timer on the connection's event loop would wake nothing.
2. A depth-1 update is 8% of the busy shape's requests and 9% of its CPU. A target whose previous version is known needs no sketch.
3. Count the fleet's storage calls by caller: async-profiler does so with `event=dev.packtable.cluster.rpc.NettyTransport.startCall`.
