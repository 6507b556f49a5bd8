# Shedding load where the queue forms

At three times its sustained rate, 0.3.0 answered a poll after 9 s and refused one after 8 s. The accept backlog was full at 4,096, so clients
waited in the kernel, before any timeout. The event loops that accept also ran every handshake.

The set-up is 2 front ends and the storage nodes on 3 cores, with TLS, 100,000 objects in 300 repositories, and the hosting mix from 7 other cores. The sustained rate is the
highest step of 8 s with no failure and a poll p90 of at most 250 ms. Latencies are p50 / p99 in ms, from one run each.

## Steps

| Build | Sustained; offered, units/s | Served poll | Served push | Refusal | Small requests served over the sustained rate | Last slow request after the overload |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 5.7; 17 | 8,917 / 40,775 | 19,760 / 46,593 | 7,888 / 39,661 | 1.4 to 1.9 | 27 s |
| An acceptor thread, and refusal at a command's first request | 4.4; 13 | 295 / 916 | 640 / 1,605 | 304 / 858 | 1.08 to 1.27 | 2 s |
| 0.3.0, on a shared machine | 4.4; 13 | 8,440 / 28,392 | 17,364 / 34,525 | 8,711 / 28,063 | 1.3 to 1.8 | 24 s |
| Also a queue before the handshake, on a shared machine | 3.4; 10 | 153 / 424 | 414 / 939 | 211 / 429 | 0.99 to 1.26 | 0 s |
| The final detector, on a shared machine | 3.4; 10 | 172 / 476 | 470 / 970 | 241 / 467 | 0.79 to 1.28, mean 1.02 | 0 s |

The overload lasted 30 s, and goodput is per 5 s. Each new build's sustained step is one below that of 0.3.0, because it refused 3% to 8% of the polls at the step where 0.3.0 had a p99 of 230 to 360 ms.
The shared machine was also three times as busy during the last two rows.

**Refuse the first request.** A fetch is three requests and a push two, so refusing each with probability 1/2 would finish one fetch in eight. The refusal therefore comes at
`info/refs`, and later requests are refused only after 250 ms in a slot queue.

**Tell overload from a burst.** git does not retry, so a delay alone is no reason to refuse. A burst and a leader election leave a backlog that
shrinks, and overload one that grows. A cold JVM also falls behind: one without a warm-up refused most of 166 requests a second for 8 s on a busy machine, so the first 4,000 arrivals now shed nothing.

The first detector added connections and requests, so 256 writers that started together looked like growth. Their immediate retries then kept the overload going: 149 of 3,489 pushes
succeeded. The backlog must now still be growing, and in the next run none of 177 was refused. A closed loop that does trigger shedding can still sustain it.

**Wait once.** With the acceptor alone, the queue moved into the event loops' iterations, and a push waited at each of its ten messages. A loop now
starts four handshakes per iteration. At a fixed 19 units a second, where 6 were sustained:

| Event loops on 3 cores | Queue | Poll | Push | Depth-1 clone | Polls served, units/s |
| --- | --- | --- | --- | --- | --- |
| 3 | No; the storage nodes were warmer | 350 / 1,008 | 760 / 1,754 | 927 / 14,243 | 5.2 |
| 3 | Yes | 150 / 486 | 460 / 948 | 388 / 12,155 | 3.7 |
| 2, the default | Yes | 150 / 480 | 418 / 834 | 340 / 7,433 | 3.8 |
| 1 | Yes | 153 / 458 | 359 / 757 | 248 / 3,266 | 3.5 |

One loop per core was a wrong guess. It took CPU time from clones, and refused 13% at 6 units a second, where one or two loops refused nothing.

## What limits goodput

In that table, goodput is only 0.6 of the sustained rate. A 503 needs a TLS handshake, and this small repository makes requests nearly as cheap as refusals. In a
similar run, the event loops and the acceptor took 1.06 of the 3 cores, the compilers 0.68 and the requests 0.73. With a large repository a unit costs seconds, and its 226 refusals about 0.1 s.

Closing connections before the handshake is cheaper, and was not made the rule. It gives the client no reason and no `Retry-After`, it cannot tell
subjects apart, and it hits a push twice. It remains the last resort, for 3% to 12% of the refusals in these runs.

A subject that opens more connections than the front end can handshake therefore still hurts others from the same address. Client addresses take turns in the queue, which these
loopback runs could not show.

## The cost of a connection

A poll on a new TLS connection, at 2,500 a second, as shares of the front end's CPU without the compiler:

| Part | Share |
| --- | --- |
| BoringSSL. Two X25519 operations and one P-256 signature take 90 µs here, which is the floor. | 26% |
| The kernel, on the event loops and the acceptor: accept, reads, four writes, close | 22% |
| Netty and the JDK on those threads | 19% |
| The request: routing, the store and the table client | 19% |
| Garbage collection | 8% |
| The table client's event loop; the access log | 3%; 1% |

The total was 364 µs, against 308 µs for 0.3.0 beside it, with three event loops against two. So this work did not make a poll cheaper. Connections have since lost their
finalizers, and handshakes their delegated tasks; neither was measured alone.

## The first requests after a start

A warm-up with TLS, token checks and reads through the table client (bb811ae4, removed by bac37d2f) gained nothing. On 2 cores, the first 300
requests took 4.81 s of CPU with it and 4.85 s without, the next 300 about 4.5 s, and 300 a minute later 1.0 s. Its rounds fell from 223 to 96. The compilers still took 0.3 to 0.5 cores
after 30 s of polls alone, so 15 s cannot empty their queue. [Compiling less](compilation.md) changed that.

## Closed loops

512 writers in a closed loop had 317 to 826 pushes refused in 8 s, although the cluster served them within a second. A script that created forks beside two imports had
connections closed. Clients that retry at once also sustain the shedding, so one wrong decision lasts. These changes were not measured one by one:

| Cause | Change |
| --- | --- |
| A delay of 250 ms and 64 more clients in half a second sufficed. Clients that move between front ends do that. | The delay must be 500 ms. The backlog must have grown by 192, and by half over the second half of the time for which requests have been late. |
| A cold front end reported a backlog of 0, so the end of that state looked like growth. | It reports nothing. |
| After 10 s, any queue refused what had waited 250 ms. | Without overload, that is 3 s. |
| A starved event loop closed connections although few waited. | 64 must be waiting. |
| 640 writers that start over 1.6 s are an open loop for that long, and then had 92% of their pushes refused. | Shedding ends if the backlog has not shrunk by two fifths of its growth. |

The last rule first took the lowest backlog of 0.8 s, and never applied: under shedding, that of a closed loop swung between 420 and 635. With the mean, shedding ended after 0.8 s both times
that it started, and an open loop at 1,200 requests a second stayed in it, with a backlog that fell from 1,228 to about 200. So a closed loop can still get refusals for a second.

One run of the overload, before that last rule, with all servers on 2 shared cores: no step refused anything, 2.6 units a second were sustained, and 7.8 were offered. Served polls had a p50 / p99 of
116 / 318 ms, pushes 304 / 640, and refusals 162 / 367. Goodput was 1.45 to 1.6 times the sustained step, which is limited by latency and up to 30% below the capacity. 5% of the refusals were closed connections.

## Next steps

- Repeat the overload on an idle machine, with 8 million objects, for a whole minute, and with 8 front ends on shared cores.
- SSH connections have no queue before their key exchange.
