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
