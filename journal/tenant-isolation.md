# What a small request waits for beside heavy work

## Streams

[Two CPU permits on 2 cores](stream-scheduling.md) doubled a poll's p99 on a saturated front end. A poll wakes about ten threads, and each waits until the kernel ends
the time slice of a stream. Streams yielded only to another subject, and the hosting mix has one.

One front end on 2 cores of a busy machine served 3 or 4 concurrent clones of 48 MB, whose client shared those cores, and 40 polls a second. The variant changed each second, in one JVM.

| While a small request was active within the last | Poll p50 / p90 / p99, ms | Clones, MB/s |
| --- | --- | --- |
| No yield | 14.8 / 25.0 / 40; 15.7 / 27.0 / 48 | 858; 895 |
| 20 ms, yield every 100 µs | 8.1 / 15.3 / 21; 7.5 / 13.3 / 21 | 932; 980 |
| That, and the yields take at most half of the time: kept | 8.0 / 15.2 / 23 | 942 |
| 0.3 ms, also sleep | 7.3 / 14.0 / 29 | 812 |
| 1.5 ms, also sleep | 6.5 / 12.6 / 26 | 654 |
| 5 ms, also sleep | 6.8 / 13.1 / 25 | 533 |

Without the bound, other processes on a saturated machine would get a whole time slice for each 100 µs of a stream. A lower kernel priority (`nice`, `SCHED_IDLE`) has the same
fault and no bound, so it was not built.

## A subject that floods the front end

The light subject polls another pool 100 times a second, each on a new TLS connection. The heavy one uses 256 forks of a repository with 200,000 objects, and alone completes about 60 blames, 30 clones
or 500 pushes a second. Four clusters ran at once on an idle machine with 32 AMD EPYC cores. Each had a front end on 2 cores, and 3 storage nodes on 2 others. Cells are the polls'
p50 / p90 / p99 in ms, from one run of 8 to 20 s. The clients have different addresses unless a row says otherwise.

| Beside | Before (43d2d97b) | Yields, and the connection queue | Also pacing: kept | Also sleeps in compactions, and `MaxTenuringThreshold=1` |
| --- | --- | --- | --- | --- |
| Nothing | 2.6 / 3.8 / 8.6 | 2.6 / 3.7 / 16 | 2.6 / 3.7 / 8.4 | 2.5 / 3.5 / 7.1 |
| 400 blames a second | 3.0 / 7.6 / 47 | 3.0 / 9.1 / 42 | 3.1 / 8.0 / 44 | 2.8 / 5.5 / 24 |
| 200 clones a second | 3.3 / 6.6 / 19 | 3.1 / 5.6 / 17 | 3.2 / 5.9 / 15 | 2.9 / 5.0 / 10 |
| 256 writers, in a closed loop | 6.7 / 29 / 111 | 6.5 / 23 / 59 | 4.7 / 13 / 49 | 3.3 / 6.8 / 26 |
| The same, from the polls' address | 8.9 / 60 / 199 | 8.7 / 53 / 137 | 3.6 / 7.0 / 19 | 3.3 / 6.4 / 39 |
| Those writers' pushes a second | 452; 439 | 589; 441 | 162; 155 | 146; 129 |
| 7,000 pushes a second | 242 / 1,582 / 2,444 | 13 / 170 / 384 | 4.1 / 7.2 / 14 | 5.2 / 15 / 43 |
| The same, from the polls' address | 57% fail; 355 | 52%; 356 | 48%; 355 | 50%; 356 |

The blames and clones were only 7 times the capacity. In the open loop, the heavy subject completed at most 29 pushes a second with any variant: a push needs two connections, and most are closed.

**Pushes.** In a profile beside 256 writers, requests took 23% of the front end's CPU time, a major compaction 36%, the event loop 16% and the compiler 14%. Only the first has priorities. Three changes followed:

- Computations without a CPU permit yield while one subject crowds out another.
- The last resort closed connections by the queue of all addresses, and a flood started four handshakes between any two messages of another client. Both are now per address.
- The dominant subject's pushes are paced to an eighth of the cores, in the CPU time of their own threads. That costs it two thirds of its rate, so it applies only for 10 s after another subject's request has
  succeeded. git's anonymous first request gets 401, and does not count. A controller on the process's whole CPU time was not built: a subject's clones would have stopped its own pushes.

**On 2 cores, the goal of twice the idle p99 is met beside clones and an open loop of pushes, and missed beside blames and writers.** Garbage collection is [a part of the cause](#what-the-slowest-polls-wait-for). Pauses of 12 to 16 ms on average took 2% to 3% of the time beside
blames and compactions, and so exceed the slowest 1%. With pacing, where they took under 1%, the p99 was 10 to 19 ms, with one exception of 39. ZGC, in one run on a busy machine, had no pauses but took a quarter of a core, and the same p99: 56 ms against 53.

**Four cores** missed it everywhere, in one run on a busy machine where the two clients shared a core. The p99 was 5.5 ms when idle, 20 beside 1,000 blames a second, 19 beside 400 clones a second,
37 beside 512 writers, and 203 beside 7,000 pushes a second, of which the client dropped half. The writers completed 349 pushes a second, against 1,481 for 256 of them alone. [A later run](#four-cores-at-d44eecab) measured the causes.

**Stopping it.** Chromium showed a subject that flooded one front end on another's status page 7 s after the flood began. After one call to that other front end, its requests got 429 within 2 s.

**One address.** No subject is known before a handshake, and 7,000 a second exceed the event loop. So a flood from the others' address, as behind a TCP load balancer, still closes their connections.

## What the slowest polls wait for

I had guessed that collections alone cause the miss. To check, each poll's interval was compared with the front end's GC log, and with a real-time thread on each core that recorded when the hypervisor withheld it.
The set-up was as above, on a virtual machine of 8 cores, at b2a098fa, with 3,000 to 4,000 polls per row, in one run each. The idle p99 was 6.3 and 6.1 ms.

| Beside | Pauses, of the time | p99 of all polls, ms | Without those that met a pause | Also without those that met the hypervisor |
| --- | --- | --- | --- | --- |
| 600 blames a second, 10 times the capacity | 1.1% | 20 | 16 | 14 |
| The same with `MaxTenuringThreshold=1` | 1.2% | 45 | 18 | 17 |
| 256 writers | 2.4% | 54 | 33 | 33 |
| The same with `MaxTenuringThreshold=1` | 2.0% | 50 | 20 | 20 |

**The guess was half wrong.** Polls that met a pause were 10 to 29 of the slowest 30 to 40, but the others alone still miss the goal of 12.6 ms. With a young generation of 20 GiB, and so no collection at all, the p90 beside blames stayed at 8 to 10 ms.
The slowest polls lose about half of their time in the connection and its handshake, before any priority of the product applies. The option gains nothing that these runs can show.

## Four cores, at d44eecab

The set-up was as above, with cores of their own for the front end (4), the storage nodes (4), the polls' client (1) and the heavy clients (9 or 17). Other measurements used the remaining cores, and the hypervisor withheld at most 0.1%.
Alone, the heavy subject completed 92 clones or 1,874 pushes a second. Each cell has three runs of 20 s, with 2,000 polls each, of which none failed.

| Beside | p50, ms | p99 of all polls, ms | Without those that met a pause | The front end's cores are busy |
| --- | --- | --- | --- | --- |
| Nothing | 2.3 to 3.6 | 4.3, 5.6, 5.6 | The same | 3% to 5% |
| 1,000 clones a second | 3.3 to 3.5 | **12, 19**, 10 | 9.9, 8.7, 9.0 | 86% |
| 19,000 pushes a second | 5.2 to 5.6 | **24, 19, 15** | **19, 15, 14** | 90% |
| Pushes on up to 6,000 connections, 7,200 to 8,300 a second | 6.8 to 8.5 | **122, 52, 75** | **116, 37, 63** | 100% |

**Beside clones, GC pauses cause the miss.** They took 0.6% of the time, and up to 39 ms each. Of the slowest 19 polls, 7 to 18 met one, and the others keep within twice the usual idle p99 of 5.6 ms. The clones got half of their rate alone.

**Beside pushes, the polls compete with handshakes for the cores.** At 19,000 a second, the three event loops were each 90% busy, and the acceptor took another 0.35 cores. No push of the flood completed: 40% got 503, and the other connections were closed.
The slowest polls without a pause spent 5 to 9 ms on the connection and handshake, 3 to 6 on the first request and 8 to 9 on the second. Idle, they spent about 2.5, 1 and 3.

**A smaller flood is worse,** because 350 to 450 of its pushes a second are served. The event loops then took 2.1 to 2.2 cores. The carriers of the requests' threads ran for 0.7 to 0.8 s a second,
and waited for a core for 3.1 to 3.2 s, by the kernel's `schedstat`. The slowest polls lost 96 to 143 ms in their two requests, and 3 in the handshake.

Three earlier runs at 19,000 a second used one client process. One had a p99 of 19 ms. In the other two, the client reached its limit of 20,000 open files, so fewer pushes arrived, and 230 to 300 a second were served.
The polls' p99 was then 716 and 1,043 ms, nearly all of it before the end of the handshake. I did not find the cause. The table's runs used two processes, and the kernel's accept queue did not overflow in them.

## Overload

The hosting mix on one front end with 2 cores, on a busy machine. 4 units a second kept a p99 of about 100 ms (32 to 129). At 12 for a minute, small requests were served within 569 ms at p99 and refused within 485 ms.
3% of the refusals were closed connections. Goodput was 1.7 times the sustained rate, and the p99 was 40 ms in the first 5 s afterwards. At 15 units, the p99 of each 10 s was 0.7 to 3.4 s.

## Rate limits with forwarding

Four front ends of a zone, a limit of 10 requests a second, and 40 commands a second for 25 s. Each cell has the admitted requests a second, and the commands that got 429 after their first request, of 75 to 140.

| A peer's 429 is | Fetches | Small pushes | Pushes of 300 kB | Small pushes, with the limit on the repository |
| --- | --- | --- | --- | --- |
| Relayed | 10.2; 19 | 8.5; 0 | 10.4; 5 | 8.6; 0 |
| Left to the sender | 10.4; 0 | 10.3; 13 | 10.0; 0 | 10.3; 19 |
| That, and a forwarded request never overdraws: kept | 10.0; 0 | 9.9; 0 | 10.0; 0 | 10.0; 0 |

A front end that gets only the later requests of commands has too small a part of the limit for them. In the second row, forwarded pushes used up the overdraft of those that came directly.
A request that the peer refused was also counted and logged by both. One that the sender repeats after a timeout still is: 0 to 4 of 1,900.

With 25 pushes and 25 fetches a second through five other front ends, pausing the preferred one for 5 s, overloading it and draining it failed nothing. Killing it failed one push with 504, as documented.

## Next steps

1. Keep a core free of the heavy subject's work. Shorter collections alone [would not meet the goal](#what-the-slowest-polls-wait-for).
2. Allocate less in blames and in the delta search. Blames allocate 1.2 GB a second, a third of it in `LineInterner`.
3. Let a compaction sleep while a subject is crowded out. That halved the p90 together with the first step, but would delay every pool's maintenance for as long as one subject dominates.
4. Read the client's address from the PROXY protocol, so that addresses take turns behind a TCP load balancer.
5. A light subject's own pushes and clones beside a flood were not measured, nor were API commits as the flood. SSH pushes are paced by the same code, untested.
