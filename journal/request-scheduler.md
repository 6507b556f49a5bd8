# A scheduler of its own for requests

In 0.3.0, a subject with 48 concurrent blames made another subject's small read 300 times slower, and no metric named it.
Fairness and the access log both need each request's CPU time, which the JDK does not measure for virtual threads.

## Measuring and ordering

| Option | Decision |
| --- | --- |
| Wall time less the known waits | Not built. It counts the run queue, so it is most wrong under load. |
| A platform thread per request | Not built. Thousands of queued requests would be thousands of threads, and the kernel would order them. |
| An `Executor` per request as the scheduler of its virtual threads | Built. Each run is timed on its carrier, child threads inherit the executor, and the run queue has priorities. |

The JDK keeps that constructor package-private, so the JVM needs `--add-opens=java.base/java.lang=ALL-UNNAMED`. That is the risk of this design: a
later JDK can remove it, and then a front end fails to start.

A task's deadline is its arrival plus up to 1 s in proportion to the recent CPU share of its subject and pool. New requests have no
share yet, so they reach authentication and admission at once, and a heavy subject's backlog forms in the slot queues.

**A deadlock.** The first version read the run queue from a request, to find its delay. A virtual thread that waits for the queue's lock unmounts, and
the carriers then wait behind it. A front end stopped after two minutes of overload, with 1,339 runnable threads and idle carriers.
The delay is now a volatile field, and `RequestExecutorTest` has the case.

## Slots

Fixed reserves gave a light subject one slot, so its second concurrent request waited behind blames. Dynamic thresholds let a holder take a slot
only while it has fewer than a multiple of the free ones, so a heavy holder shrinks as others arrive.

A fork's pool is unknown until it is read. Reading it before admission would have cost a cold API call another round trip, so
the request changes its key after its own read, and queues again if the pool has its share.

A request that waits for one storage call gives up its slot but still counts for its pool. With one storage node of six, the leader of the busy pool, cut off from all front ends for 30 s, other pools' polls
kept a p50 of 19 ms. 12% of them failed, where that node led about a sixth of the tablets. The five most frequent errors, 93% of all, named the tablet or storage.

## Results

One front end on 2 cores, with TLS and 100,000 objects. The light subject reads a small file of another pool 100 times a second, each on a new connection.
Cells are its p50 / p99 in ms over 4 to 6 s, from one run each on a virtual machine whose speed varied by 60% between runs.

| Beside | 0.3.0 | Now |
| --- | --- | --- |
| Nothing | 2.9 / 10 | 4.2 / 16 |
| 48 blames on forks, in a closed loop | 935 / 1,410 | 4.4 / 18 |
| 2,000 blames a second | 4,767 / 6,018; 97% refused | 6.6 / 28 |
| 400 clones a second | 13 / 89 | 5.7 / 27; on a saturated machine 10 / 403 |
| 256 writers, in a closed loop | Not measured | 9.7 / 30, where idle was 6.6 / 25; on a saturated machine 22 / 212 |
| 2,500 pushes a second, each on new connections | 5,984 / 26,599; 10% failed | 337 / 370; 7% of connections closed |

The last row misses the goal of twice the idle p99. Its handshakes alone exceed the 2 cores, and no subject is known before one: see [load-shedding.md](load-shedding.md).
The heavy subject completed 232 blames in the second row, against 405 with 0.3.0, which ran in a faster period of the machine.

**Priorities alone were not enough.** A thread that wakes waits for the kernel slice of a computing one, and a request wakes about ten. A subject that
dominates while another is active now yields its core after each run, and every 100 µs of a long computation.

| Beside | Without the yield | With it | The heavy subject's cost |
| --- | --- | --- | --- |
| 48 blames, first run | 7.6 / 34 | 4.4 / 18 | 225 blames against 232 |
| 48 blames, second run | 6.4 / 27 | 4.1 / 15 | 179 against 131 |
| 400 clones a second | 9.0 / 136 | 5.7 / 27 | 122 clones against 131 |

The yield between runs of virtual threads was not measured alone, because its control run fell into load shedding.
On a machine that other processes saturate, yielding gives them the core too. It applies only beside another subject, so a single-tenant benchmark does not pay it.

## Against the JDK's scheduler

The package-private constructor would go if the JDK's own scheduler served as well. The CPU time per request was the same with both, within 5%, for the hosting mix on an idle machine.
But a light subject's polls were 4 to 8 times slower beside a heavy one, and requests had no CPU time of their own. So it stays.

One front end on 2 cores of a saturated machine, and 40 polls a second from another address. Cells are their p50 / p99 in ms, from two alternating runs of 6 s:

| Beside | This scheduler | The JDK's |
| --- | --- | --- |
| Nothing | 7 / 21; 7 / 17 | 9 / 20; 7 / 15 |
| 256 writers, in a closed loop | 25 / 81; 36 / 497 | 97 / 326; 141 / 344 |
| 1,500 pushes a second | 41 / 1,510 and 10% failed; 43 / 519 | 217 / 1,570; 335 / 2,221 and 18% failed |

The writers completed 29% and 40% fewer pushes with this one, probably because their yields gave the cores to other processes. Without the polls, their rates overlapped.
The goal of twice the idle p99 beside pushes is missed in these runs, and was not measured on an idle machine.

## Starting on the event loop

With a scheduler of its own, a request can run on its event loop until it first waits. That spares a poll three of about 14 thread wake-ups. It was built in 85cb32d5 and removed in 72435dc2:
on an idle machine, a request cost 2.29 ms with it and 2.31 without, and the runs differed by more. On virtual machines where a wake-up takes a millisecond, it may still be worth a tenth of a poll's latency.

## Next steps

- Measure the start on the event loop, and accepting on it, on such machines.
- Fairness on an idle machine has [its own entry](tenant-isolation.md).
- The memory of large packs is not shared by subject. With large repositories, a heavy subject's clones can hold all of it.
- Anonymous clients are one subject, and git's first request is anonymous. A flood of them delays other users' 401.
