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
