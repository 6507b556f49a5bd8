# Latency while one storage node fails

## Problem

With a node killed, stale or emptied, p99 was 3.5 times that of the reference runs, and an emptied node took 200 s to be ready.

Part of that ratio was the method. The reference runs also had a node down, so "killed" was compared with itself. The fault runs followed an overload, at 95% of the CPU, and the healthy run just before them was already over 2 times the reference.

## Causes in the table

These were found by reading. Their separate effects on p99 were not measured.

| Cause | Change |
| --- | --- |
| A client used a restarted node as soon as it answered a ping. An emptied one then got a third of its tablets' reads, each of which took a second request and a read repair with no rate limit. | A node is avoided until it is ready. In the simulation it gets 1 of 60 reads. |
| A node that was late once ranked equal with a dead one, so a read could pick the dead one and wait for a hedge. | Three ranks: good, slow and silent. |
| A restarted node got its leaderships back after 10 s, while it was catching up. | Only after it has been ready for 10 s. |
| After an election, each client still tried the paused leader once per group, for 200 ms. | A silent leader is skipped, and a read asks another replica after 50 ms. |

On one machine, a restarted JVM also compiles its code on the cores of all the other servers. That is not addressed.

## Catch-up

On an idle cluster, an emptied node copied 750 MB of chunks in 35 s and then one index tablet of 8 million cells in 137 s. Each cell was looked up three times, and twice more when both peers compared keys with the new replica. A peer that restarted meanwhile was not ready until it had finished that.

Small cells now arrive with the scan and are compared with a local scan. The new replica sees which keys its sources disagree on, and leaves a hint of just those, so the peers compare all keys only if there are 4,096 or more.

`TableBenchmark catch-up` copies 1 million index cells. It took 70.7 s and 15.7 s of CPU before, and 29.4 s and 8.3 s after. Those are single runs on an overloaded 2-core machine, so only the CPU times are comparable, and both include restarting two nodes.

Repair still rests as long as it works. Without that it would finish in half the time, but take a whole core from a cluster at its peak.

## A paused leader: the election's backlog

After those changes, p99 from 3 to 13 s after a pause was still 2.7 times that of a healthy cluster, and 7.9 times in one run. The first guess was that requests still waited for the paused node. Reading the client found none that would, and in the bad run the median of every request kind had risen too. The cause is queueing. A cluster at 85% of its CPU that serves nothing for 2 s needs 2 × 0.85 / 0.15 = 11 s to work off the backlog. A killed node had looked harmless only because the preceding pause had taken its leaderships.

| Option | Why not, or why |
| --- | --- |
| A shorter heartbeat timeout | It needs more heartbeats, which are idle CPU time. An answer to one also waits for the follower's fsync, so a slow disk would depose a leader. Not built. |
| Refuse the backlog | No request may fail. |
| **Followers probe a leader that clients wait for** (230a5e0) | Chosen. It costs nothing when idle and touches no disk. A failed probe only advances MicroRaft's clock, on which no safety property rests. |

| Simulated time until a read succeeds, ms; median and range of 30 seeds | Before | After |
| --- | --- | --- |
| Leader paused | 2,000 (1,300 to 2,960) | 400 (396 to 848) |
| Leader killed | 2,070 (1,620 to 2,830) | 423 (294 to 724) |

Three faults of the first version showed up in the simulation or in review:

- The client waited 150 ms before it followed a hint to the new leader, and followed each hint to the dead one.
- At most one probe per 250 ms let an answered probe hide a failure just after it. Now the limit is one probe in flight.
- With a fixed timeout, every leader would fail its probes on a network with a round trip over 250 ms. Since f055dbf the timeout is at least twice the last round trip.

A split vote was the wrong guess for the first two. The pre-votes are now 30 ms apart in the voters' order, instead of at random.

d825247 changed the ranks too. A healthy node that had been late once ranked equal with an emptied node, and below it while its ping was in flight.

`--scenarios faults` compared both changes with their parent, in 3 alternating runs: 200,000 objects, 6 storage nodes, 3 front ends, 28 units per second on 12 to 13 of 16 cores. The ratios cover 3 to 8 s after the fault, so the backlog weighs more than in the 10 s runs above.

| | e7e2632 | 230a5e0 |
| --- | --- | --- |
| Paused: slowest poll of the first 3 s, ms | 2,430, 1,950, 1,920 | 565, 561, 549 |
| Paused: p99 over healthy p99 | 28.6, 54.0, 38.2 | 1.33, 0.57, 0.82 |
| Stale: the same | 1.25, 1.90, 1.63 | 1.71, 0.90, 1.06 |
| Emptied: the same | 1.46, 1.50, 3.66 | 3.05, 1.18, 1.18 |

No request failed. Healthy runs differ from their own median by 0.5 to 1.65, so the new ranks show no measurable gain, and one emptied run in three still misses. The restarted JVM uses 1.4 to 2.0 cores whether it is stale or emptied, out of 3 to 4 spare ones. That points to compilation and not to the rebuild, which already rests as long as it works, so it was not slowed further.

The worst runs of a restart probably had another cause, outside the table: [full-gc-pauses.md](full-gc-pauses.md).
