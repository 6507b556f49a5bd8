# Cost per request against nodes and forks

## Problem

CPU time per request should grow by at most 1.25 times from 6 to 60 storage nodes, and from 500 to 50,000 forks. Runs of 3 s
gave 1.58 for pushes and 1.29 for clones by nodes, and 1.39 for polls by forks. Idle work and compilation were only suspected.

## Method

Each request kind now has its own warm-up just before its runs. Pushes come last, so their compactions are not charged to
another kind. The scenario reports the compiler threads' and the storage nodes' CPU time beside the total.

The figures in docs/capacity.md are from `8b97e0b` with the table's changes `27400f9` to `d825247` and a draft of `230a5e0`.

With runs of 10 s, all five ratios by forks are between 0.96 and 1.06. Nothing was changed for that, so the 1.39 was the method.

## An idle node

With 60 nodes, 15 s after a restart, in cores; the median and range of 3 alternating runs:

| Threads | Up to 8 pings per second (7f315eb) | 2 when idle (e7e2632) |
| --- | --- | --- |
| Control: pings, Raft heartbeats, reports and timers | 0.56 (0.55 to 0.58) | 0.45 (0.40 to 0.50) |
| JIT compilers | 0.37 (0.34 to 0.37) | 0.30 (0.25 to 0.35) |
| Workers: size estimates and the scrubber | 0.06 | 0.07 |
| Supervisor: free space and watermark sync | 0.05 | 0.05 |
| All | 1.10 (1.04 to 1.11) | 0.93 (0.80 to 1.05) |

Pings were about four fifths of the messages, so halving the total was expected. The gain is 16%. What is left has a flat
profile, of code that runs too seldom to be fully compiled. The price is that a running node
may learn of a write that it missed only after 30 s instead of 8. A node with up to 8 peers behaves as before.

Not built: suspending the heartbeats of idle Raft groups, and fewer reports to the placement leader. Both change failure
detection, for a part of 0.01 cores per node.

## Results by nodes

| CPU with 60 nodes over 6 | Poll | Fetch | Depth 1 | Clone | Push | Push without compiler threads |
| --- | --- | --- | --- | --- | --- | --- |
| 11 cores each, at the same time; 340 s of warm-up, runs of 15 s | 1.13 | 1.22 | 1.25 | 1.33 | 1.51 | 1.38 |
| 32 cores, one after the other; 88 s of warm-up, runs of 6 s | 0.94 | 0.96 | 1.02 | 1.18 | 1.80 | 1.32 |

Each row is one cluster of each size, so the runs did not alternate. The second was added after the first had been seen. In
the first, a profiler was attached to some nodes during the warm-ups.

Reads add a fixed 0.5 to 0.9 cores of idle work and compilation, so their ratio depends on how busy the cluster is. On 11 cores
shared with the clients, clones kept only 4 server cores busy.

Pushes do grow, and mostly on the storage nodes: 13.5 ms against 5.9 on 11 cores. An 8 s sample of the warm-up, in cores:

| Threads of all storage nodes | 6 nodes | 60 nodes |
| --- | --- | --- |
| Content requests | 1.20, with 3,900 wake-ups per second | 1.98, with 7,900 |
| Content commits | 0.89, with 7,300 | 1.49, with 16,300 |
| JIT compilers | 0.08 | 0.99 |
| Control | 0.40 | 0.58 |

Storage requests per push rise too, from 14 to 19, probably because the batches of compaction and of the sweep divide among 120
tablets instead of 12. The three runs on 60 nodes fell from 28.1 to 22.3 to 16.1 ms, so they had not settled; the other clusters
on the machine also ended before the last.

To restore the batching, a pool's small chunks could be kept in one tablet. That would send all of a busy pool's writes to three
nodes, which is a worse limit than idle nodes that batch less. It was not built. Equal load per node, the comparison that
matters for a growing cluster, needs ten times the push rate and was not run.

## The storage nodes' share of a push

On 6 nodes they take 5.6 ms of 15.4. In a profile, RocksDB's writes were 21% (the log and its fsync 11%, the memtable 9%),
its compactions 16% and row seeks 8%. No option promised over 2% of a push, so none was changed.

## Repairs that `verify` reports on a healthy cluster

The failed check of 260 processes had repaired 2 copies with no fault in progress, while tablets moved without end. Its history
was not kept. In the repeat, which passed, 6 of 193 `verify` calls repaired copies. Five ran during a fault. The sixth repaired 2
copies just after a lost node had returned, in the second in which the node logs show tablets moving.

`repair` asks the destination of a move too, and counts what that has not copied yet. A test in `ContentScenarioTest` reproduces
this. The count was left as it is, because those copies are written, and leaving them out would weaken the checker.
