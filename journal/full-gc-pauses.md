# Full GCs in front ends

## Problem

At ce6bf9c, p99 was 2.1, 7.5 and 15 times the healthy p99 while a storage node restarted stale at 7.12 units per second.
The guess was saturation. But a saturated run's polls have a p99 of about 6 times their median, and the two bad runs had
16 and 25 times. That is a stall.

## Measurement

A scratch build of 153efbb logged, four times a second, each request and storage call by node, hedges, elections, snapshot
transfers and event-loop lag. A monitor added each thread's CPU and run-queue time, and steal. The JVMs logged safepoints.
The data and the machine size were those of the headline, with seed 7351.

| Suspect | Finding in 8 stale restarts |
| --- | --- |
| Leadership returns to a cold JVM | It returns 18 to 32 s after the restart, which is after the measured 3 to 13 s. |
| Reads go to a cold JVM | It gets about none until it is ready. Afterwards it answers in 1 to 7 ms on average, as before the kill. |
| Snapshot transfers block the leader | There were none. |
| The restarted node's control thread stalls | It does, for up to 0.7 s while it restores its Raft groups. No metadata read waited for it. |
| The starting JVM takes the spare cores | In part. It uses 0.6 to 1.6 cores, and a healthy run leaves 0.3 to 2.3 idle. |
| **Front ends pause** | Each stopped for 0.25 to 0.95 s every few minutes, with or without a fault. |

| Ref poll, p99 ms, per 10 s run | The healthy run before | During it |
| --- | --- | --- |
| Restart on the servers' cores | 100, 48, 60, 23, 26 | 92, 35, 79, 61, 48 |
| Restart on the clients' cores | 61, 128, 33 | 46, 150, 45 |
| No fault; 1 busy loop on the servers' cores | 33 | 36 |
| No fault; 2 busy loops | 87 | 58 |

So a restart by itself cost at most 2.6 times, and none of these reproduced 7.5. The stall did appear once, in a run from 14
to 24 s after a restart: polls had a median of 13 ms and a p99 of 569 ms. Three front ends had paused for 543, 764 and
949 ms within 2 s, while no storage node's event loop lagged by over 65 ms. One such pause delays about 1% of a run's
requests, so it takes two or three to move p99 that far. The runs at ce6bf9c had no GC log, so they are attributed to the
same cause only by that signature.

G1's log showed that the long pauses are full GCs, although only 1.1 GiB of the 3 GiB heap was live. G1 lets the young
generation fill all but its reserve, 10% of the heap. When a collection needs more than that for its copies, it fails and
turns the young regions into old ones, garbage included. The heap is then full before a concurrent cycle can end.

## Options

Requests pick a front end at random, so the 8 front ends ran with different options under the same load: 7 minutes at 6.6
units per second, on a pool that had taken 60,000 more pushes.

| Options | Front ends | Full GCs | Longest pause, ms | Collector's CPU s in 130 s |
| --- | --- | --- | --- | --- |
| As before | 3 | 1, 10, 2 | 549, 923, 632 | 5.1, 6.6, 6.2 |
| **`-XX:G1ReservePercent=25`** | 3 | 0, 0, 0 | 289, 264, 223 | 5.3, 6.0, 6.6 |
| The same with regions of 2 MiB, the JVM's default for this heap, instead of 16 | 1 | 0 | 327 | 9.1 |
| `-XX:+UseZGC` | 1 | none, and no allocation stall | 1 | 8.4 |

Each front end used about 200 CPU s in those 130 s. Seven of the 10 full GCs fell in a major compaction. The first front
end with the larger reserve compacted the whole pool during the run, and had none.

The larger reserve stays (03e2015), in the launcher and in `bin/packtable frontend`. It shrinks the young generation, which
could slow a push that nearly fills the heap. Importing 2 million objects in a heap of 1 GiB took 19.9 s (19.9 to 21.4)
with it and 20.7 s (19.7 to 25.7) without, in 3 alternating runs.

ZGC looks better still, since G1's ordinary pauses take 2% of the time on a saturated machine. It was not adopted on one
sample. It has no compressed references, so the cache weights, the limit on a push's objects and the memory figures of
the 8-million-object history would all have to be measured again.

## Afterwards

The headline runs of 23b3218 and 064b2ec, on another seed, logged no full GC in any JVM. The longest pause was 279 ms. They
were stopped before `faults`, so the ratio for a stale restart has not been measured with the larger reserve.
