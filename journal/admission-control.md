# Admission control on a front end

A burst of clones must not block polls and pushes, exhaust a small heap, or shut out other repositories.

## Choices

| Question | Chosen | Rejected without building it |
| --- | --- | --- |
| Which requests are large? | Plan first, and then move to the `large` queue if the pack is over 2 MiB | Guessing from the request: a fetch with haves can be as large as a clone. |
| Slow clients | A 250 ms timer moves a stalled request to a slow-client slot, and only while others are queued | A minimum transfer rate, which disconnects users on bad links from an idle server. |
| Disconnected clients | The next write fails | Interrupting the thread, which would also fail a chunk load that other requests share. |
| Large requests | One memory budget, charged per 16 KiB of pkt-lines | A limit per request only: a million wants must fit, and that size times the slots exceeds any heap. |
| Fairness key | The repository | The pool, where one busy fork would delay all its siblings. A burst over many forks therefore gets many shares. |

The first version called a pack large above 10,000 objects. A pack of a few huge blobs then held a slot meant for polls,
so e44b1c9 uses estimated bytes.

## Three times the load

One front end with a 96 MiB heap, 3 storage nodes, and 45 MB clones of JGit's main branch. Three closed-loop clients
measure the peak for 15 s. Poisson arrivals at three times that rate follow for 25 s, beside one polling client. The two
cores had other work (load average 14 to 16) and the JIT was still warming up, so only neighbouring rows can be compared,
and only roughly.

| Phase | Clones per second | Per CPU second of the front end | Completed; refused with 503 | Poll p50; p99 in ms |
| --- | --- | --- | --- | --- |
| Peak | 5.0 | 7.5 | 78; 0 | 39; 221 |
| 3x | 4.4 | 6.7 | 160; 230 | 46; 268 |
| Peak | 4.5 | 8.3 | 71; 0 | 29; 249 |
| 3x | 5.8 | 9.1 | 192; 154 | 26; 216 |
| Peak | 6.6 | 13.4 | 102; 0 | 27; 175 |

The queue emptied 6.7 s and 3.4 s after the last arrival. No response was short, and the peak RSS was 224 MiB.

An earlier run, with a 512 MiB heap, fell from 7.4 to 4.2 clones a second in one phase, while the load average rose from
15 to 21, and had a poll of 3.3 s. Separate slots were not enough, because the clones kept the carrier threads: see
[response-streaming.md](response-streaming.md).

## Overload of the whole mix

At three times the sustained rate on 16 cores, accepted polls took 13 s. Each of 8 front ends ran up to 768 small requests
and 96 streaming threads, so the waiting happened in the kernel's run queues, where no timeout applies. c1d706b changed
three things.

| Change | Why | Rejected without building it |
| --- | --- | --- |
| Streams need one of cores/2 CPU permits, and release it while the client is behind | Slots bound memory and must be many, for slow clients. | A lower thread priority: threads inherit it, and a preempted one delays every safepoint. |
| 16 small slots per core, and a 250 ms timeout once a pool's queue has stood for 10 s | Waiting in a standing queue gains nothing. The first version used 5 s, which an election's backlog might exceed at peak load. | Shedding clones, which git does not retry. |
| Round-robin over pools, then over a pool's repositories | A burst over many forks got many shares, and a stalled Raft group could hold every slot. | |

One run of 72ca2b7, which still had the 5 s threshold, offered 21 units per second for 10 s on 16 cores, to the pool of
[depth-1-clones.md](depth-1-clones.md). Each kind's goodput was 1.07 to 1.52 times that of 7 units per second, and a third
of the requests failed. Accepted polls took 0.54 s at p50 and 5.2 s at p99, which is the threshold; pushes took 10 s at
p99. The next 10 s at 7 units per second kept every limit, with a poll p99 of 46 ms. The three changes were not measured
apart, nor against the old code on this pool.

That run also had a 1 s timeout for a CPU permit. A review pointed out that a stream to a fast client never releases its
permit, so the next pack's first byte could miss its 1 s limit. The timeout is now 400 ms.

## The soft CPU limit failed

Release 0.2.0 still took seconds for a poll at three times the sustained rate. A scaled-down run reproduced it: 1 million
objects, 2 front ends and 3 storage nodes on 4 cores, which sustained 1.6 units per second in 3 runs with a poll p99 of 19 to
24 ms. At 4.8 units per second for 20 s, polls took 438 ms at p50 and 2,930 ms at p99, and nothing was refused.

The causes are from reading the code. Under overload every stream waited 400 ms and then ran without a permit, so the limit was
off exactly when it was needed. Each front end also assumed that all cores were its own. The slow period afterwards is
probably the backlog: clones are never refused, and 20 s at 8 units per second leave about 94 units, which the spare 0.67 units per
second need 140 s to serve. All that time, they ran without permits.

| Option | Decision |
| --- | --- |
| A hard limit, held to the end of a pack | Not built. The next pack's first byte would wait for seconds. |
| A fixed limit with time slices | Not built. It is wrong by the number of processes that share the cores. |
| A limit that follows the latency of polls | Not built. An election or a slow disk would throttle clones. |
| Slices of 20 ms, and a limit that follows the holders' run-queue delay in `/proc/thread-self/schedstat` | Built: `CpuLimiter` |

The first version (4a44278) could fall to one permit, and sent a stream to the end of the queue whenever its socket was full. Its
only runs were on a machine with a load average of 30 to 150, where the servers got under 2 of their 4 cores. They missed the
limits at 1.6 units per second, with the slowest clone at 2 to 23 MB/s, and say nothing about a quiet machine. 3185d4e keeps two
permits, and the rest of a slice. The target delay of half the run time is a guess that has not been tuned.

## Slow clients, browsing and maintenance

A download at 400 KB/s never blocks for long, so it kept its slot. A request now counts its total wait. Memory is finite, so
some policy must refuse somebody. Disconnecting the oldest slow client would let none finish. So those that were set aside are
safe, and only a newer one is disconnected, if it would need over 5 minutes more and another request is waiting.

Shallow fetches, browsing, downloads and maintenance got queues of their own. Clones have twice the slots of fetches, and so
two thirds of the time slices, which is about their share of the CPU in the hosting mix.

## Front ends that share cores

In the production configuration near saturation, depth-1 clones waited for up to 23 s. The metrics showed nearly every front end at
two permits, one with 15 waiters while another had none. Each process saw the run-queue delay that all of them caused.

One cluster changed its policy between runs of 56 units at 2.3 per second. Its CPU per unit fell from 10.7 to 7.2 s meanwhile, for
an unknown reason, so only neighboring runs compare.

| Policy | Depth-1 p99, ms | Slowest clone, MB/s | Poll p99, ms |
| --- | --- | --- | --- |
| As it was | 14,400; 7,090; 348 | 39; 28; 90 | 91; 97; 48 |
| Half of the threads run, up to half of the cores: kept | 800; 803; 410 | 78; 49; 128 | 132; 132; 74 |
| A target delay of twice the run time | 4,530; 5,410; 440 | 75; 76; 128 | 79; 77; 70 |

The kept policy costs polls about 35 ms at p99 when the machine is saturated. On a machine of its own, a front end's limit should
stay above half of the cores, so the policy should not apply there.

## Overload with the permits

Commit 7c07df7 ran on 4 server cores with 3 front ends and 2 million objects. It sustained 0.73 units per second, where the slowest clone was
the limit, and was offered three times that for 24 s.

| Run | Lowest goodput over the sustained rate | p99 of a poll; fetch; push, ms | Failed | Runs of 25 s afterwards that missed a limit |
| --- | --- | --- | --- | --- |
| 1 | 1.67 | 12,900; 12,900; 13,300 | 8 | 2, by a clone at 85 MB/s |
| 2 | about 2.2 | 130; 205; 291 | 0 | 0 |
| 3 | about 2.2 | 121; 162; 235 | 0 | 0 |

In the first run every request kind stalled for 13 s, and connections broke. No process exited or logged a warning. Three runs on two other
machines had stalls of 5 to 6 s at lower load. Whether the product or the virtual machines stalled was not found.
