# The cost of a small push

The goal is 2,000 pushes per second into one pool, on 32 cores that also run the 128 clients. That leaves about 13 ms of
CPU per push for 8 front ends and 6 storage nodes. At 6dfc5f9 two runs gave 732 and 884 per second, at 27.5 and 24 ms.

## What the profile showed

Front ends used two thirds of the CPU, and 43% of the machine was idle in a sample.

| Finding at 6dfc5f9 | Change |
| --- | --- |
| 21 storage requests per push. Event loops, wake-ups and the table client took about 30% of a front end. | f2756bc: one call writes the index cells and returns competing ones; a hit needs one replica; the old tip needs no lookup. Nine index requests became four. |
| 6 compactions for 7,700 pushes, so over a thousand segments waited, and each front end read them one by one | 347015c: compaction reads the local indexes of external bases in batches |
| Sorting that manifest on nearly every read took 11% of a front end | 223020d: new segments are inserted |
| Resolving a repository's name took 3%, although it is cached | 347015c: resolved objects, which evicted the names, have their own cache |
| Every push into a pool with a backlog asked for the compaction lease | 347015c: at most 4 times per second per front end |

Those changes, and the table's own, were timed only together: 1,150 per second (903 to 1,170), the first column below.
That was another machine and a smaller history.

## Should a small compaction hash every object again?

It used to. Most entries of a small compaction are deltas against older segments, so hashing rebuilds the chains that the
push rebuilt, once per level.

Both sides ran alternately on 32 cores, with 500,000 objects (seed 6) and 1,000 forks. Each figure is the fourth of four
18 s periods. The first column is 72ca2b7 with `Compactor` always calling `verifyIds`, as it did before 4d6ca66; the second
is ae58b5d.

| Pair | Always hash | Hash in large compactions only |
| --- | --- | --- |
| 1, with a busy host | 903/s, 24.5 ms | 905/s, 24.4 ms |
| 2 | 1,170/s, 17.9 ms | 1,340/s, 16.6 ms |
| 3 | 1,150/s, 18.7 ms | 1,300/s, 17.1 ms |

The second stays, for 13%. The hash was of the spooled input, so it could catch only a wrong stored object or a damaged
spool. Now:

- A copied entry comes from a chunk that passed its SHA-256, and keeps its payload and its base's number.
- A CRC-32C covers the spool, and is checked after the last entry is written. Pushes had no such check before.
- A re-encoded object is hashed.
- A compaction of at least 1/32 of the pool hashes everything, so in a small pool every compaction does.

## What is left

The goal is missed, and the profile is flat. With 2 front ends on 2 cores, and the JIT compiler left out, a front end
spends 16% resolving deltas, 11% on SHA-1 collision detection, 8% in the table client, 8% in its caches, 6% on maintenance
threads and 4% on garbage collection. A storage node spends a third in group commits and a tenth reading index rows.

The estimate was 9 ms per push from that profile; 32 cores need 17. Part of the difference is inherent: with 8 front ends
picked at random, each rebuilds the same delta chains, and a request that wakes an idle core costs more than one that
joins a queue. Routing a repository's pushes to one front end would remove the first, but the workload forbids it.

Not built: keeping a small push's resolved objects for the tree diff and the collision check (4% of a front end), and
shorter delta chains, which would enlarge every clone.

## Huge pages and compact object headers

A flat profile can hide TLB misses, which cost more in a virtual machine. e64ed95 turned on `-XX:+UseTransparentHugePages`
and `-XX:+UseCompactObjectHeaders`, and ran alternately with its parent on 32 cores: 500,000 objects, 1,000 forks and 8 front
ends. Each figure is the mean of two 10 s runs.

| | Parent | e64ed95 |
| --- | --- | --- |
| Pushes per second | 1,210, 1,390, 1,410 | 1,360, 1,510, 1,370 |
| CPU ms per push | 19.2, 16.4, 16.3 | 16.5, 15.0, 16.7 |

That is within noise, so the next commit to `JvmSizing` removed both.

## What pushes wait for

At ce6bf9c the headline's pool took 1,200 pushes per second with 5 cores idle, and CPU was blamed. That was half of the
cause. A scratch build of 153efbb timed each stage, with 256 clients on the same data.

| Mean per push | First 10 s | Another 9 s |
| --- | --- | --- |
| Pushes per second | 1,400 | 1,280 |
| Latency at the client, ms | 179 | 195 |
| Sleeping in `Maintenance.throttlePush` | 30 | 63 |
| Resolving deltas, with its reads | 58 | 45 |
| Writing chunks and index cells | 33 | 28 |
| The conditional write | 21 | 20 |
| Allocating object numbers | 0.3 | 0.2 |
| Segments in the pool | 3,180 | 4,120 |
| Maintenance threads: cores running, and waiting in a run queue | 0.37, 1.19 | 0.43, 1.12 |

A pool's minor compactions run one at a time, mostly on one thread. Beside 256 pushes that thread gets a quarter of a core,
so the pool passes 4,096 segments and pushes are throttled until it catches up. One compaction of 13 s coincided with a fall
to 226 pushes per second. The Raft leader's thread ran for 0.37 of a core, so the single group is not the limit.

To bound what any faster compaction could gain, 03e2015 ran alternately with a copy whose two segment limits were a million
and two million. The pool had 500,000 objects and 1,000 forks. Each figure is the fourth of four 18 s periods.

| | With the throttle | Without |
| --- | --- | --- |
| Pushes per second | 952, 1,210, 1,280 | 1,540, 1,470, 1,520 |
| CPU ms per push | 21.6, 16.9, 16.7 | 14.7, 15.5, 15.0 |

The throttle stays: without it nothing bounds the manifest, and the goal is still missed, since 2,000 pushes at 15 ms need
30 cores beside the clients' 4. Concurrent compactions of disjoint ranks could gain at most that quarter, and were not built.

Even in seconds without throttling, 3 to 4 cores were idle while 75 to 100 server threads were runnable. So that part is the
kernel's load balancing or the wake-up latency of a virtual CPU. Busy loops of idle priority were meant to tell the two apart.
They halved the servers' CPU time instead, probably because they were in another scheduling group, so it is still open.
