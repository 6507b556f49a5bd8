# Overload of a metadata group

## Problem

3,000 pushes a second offered into one repository gave 37 on [the fleet](where-the-time-goes-on-the-fleet.md#pushes-into-one-repository), at 23,000 storage calls a second.
`BusyPartitionBenchmark` shows the same without Git: 190 clients, and three nodes of one core each. Four causes fed each other:

1. **A late read is a large one.** A read asks for the changes since the client's last answer. Each of a client's concurrent reads returned the same ones, so the work grew with the square of the latency.
2. **Each waiting call polled the followers**, every 150 ms. Any success reset the throttle that should have stopped that. These were nearly all of the calls.
3. **Each range of a read visited all newer cells** of the partition, of every kind.
4. **The leader found itself slow**, and passed the load on to the next node. The followers' probes timed out too.

## Changes

| Cause | Change |
| --- | --- |
| 1 | `ReadCoalescer` has 3 calls per partition in flight, or 1 after a large answer. Waiting reads share the next call, with each range once, from the oldest version. [Followers answer](follower-reads.md) two thirds of the calls. |
| 2 | A success pays for two retries, instead of lifting the throttle. A write asks no follower while the leader answers other calls. `WriteWindow` keeps the excess in the client. |
| 3 | `CellIndex` orders its versions by the key's first byte, and keeps the cell that it returns. That is 56 bytes more per cached cell. |
| 4 | A late ping counts for less the more CPU time the node's protocol thread has had. That thread polls its sockets every 2 ms, not every second, and at most 16 reads precede a committed entry. |

They went in together, so their separate gains are not known.

## Wrong guesses

- The first write window followed the latency. With slow disks and links, it throttled a lone client whose leader was idle, until writes expired. It now follows the leader's backlog.
- With the stricter throttle, a dead replica took every retry of a read, since its refusal always came first. Throttled retries now have random delays.
- Encoding a frame straight into direct memory was no gain: Protocol Buffers writes it byte by byte.

## Measurements

4372b28f ran alternately with itself less these changes, three times each, on an otherwise idle machine with 32 AMD EPYC cores. The three nodes had 2 cores each and mutual TLS,
and the 190 clients shared one process. A push is two reads and two writes, without batches. No read was stale.

```sh
java -cp 'dist/lib/cli/*:table-cluster/target/test-classes:table-api/target/test-classes:TEST_LIBRARIES' dev.packtable.cluster.BusyPartitionBenchmark \
    NEW_DIRECTORY 0-1/2-3/4-5 4:100:1000 5:300:5000 4:1000:0 4:5:100000 5:3000:0 5:10000:0
```

| Offered per second | Before: per second | After: per second | After: p99, ms |
| --- | --- | --- | --- |
| 1,000 pushes | 90, 999, 1,000 | 999, 999, 997 | 28, 29, 26 |
| 100,000 polls | 185, 14,700, 12,500 | 99,400, 97,300, 99,700 | **239, 183, 212**; p50 11 |
| 3,000 pushes | 14, 435, 278 | 2,990 in each | 69, 49, 53 |
| 10,000 pushes | 152; two runs were cut off | 4,480, 4,940, 5,140 | About 3,000 |

- The phases are short and follow each other, so one that collapses burdens the next, and the JVMs were still compiling.
- **The polls miss a p99 of 100 ms.** The nodes used half of their cores, and the cause was not traced. The clients' one process is a candidate.
- Before, every run had probes that timed out or nodes that gave up their leaderships. After, none had.
- At 300 pushes and 5,000 polls, the three nodes together take more CPU time: 3.1 to 3.3 cores, against 2.7 and 2.9 in the runs that did not collapse. The leader takes less.
- 512 writers through two front ends on the same machine did not change: 5,190, 5,230 and 5,200 pushes a second before, and 4,820, 5,160 and 5,470 after.

## An idle cluster

24 storage nodes and a front end ran as processes on a busy machine, two minutes after their start. A node took 0.025 cores: 0.015 on the protocol's thread and 0.007 to compile.
The front end's table client took 0.003. For 60 nodes and 190 front ends that would be 2 cores, of the 7 that the goal for small requests allows. A node received about 10 pings and 10 Raft messages
a second, mostly in code that was not compiled yet. A round of `SlownessDetector` now pings a quarter of its peers; the gain was not measured.

## Next steps

1. Repeat 100,000 polls a second on the fleet.
2. Sorting the changes of each read is 9% of a busy group's nodes. Keep the recent ones sorted, or let the clients sort.
3. Waiting reads name the version from before the call in flight, so a client still gets each change about twice.
4. Raft groups still share one thread. On nodes of 2 cores it was under 60% of the CPU time, so more threads were not tried.
5. Suspend the heartbeats of idle groups, if an idle fleet of full size shows that they matter.
