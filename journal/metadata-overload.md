# Overload of a metadata group

## Problem

3,000 pushes a second offered into one repository gave 37 on [the fleet](where-the-time-goes-on-the-fleet.md#pushes-into-one-repository), at 23,000 storage calls a second.
`BusyPartitionBenchmark` shows the same without Git: 190 clients, and three nodes of one core each. Four causes fed each other:

1. **A late read is a large one.** A read asks for the changes since the client's last answer. Each of a client's concurrent reads returned the same ones, so the work grew with the square of the latency.
2. **Each waiting call polled the followers**, every 150 ms. Any success reset the throttle that should have stopped that. These were nearly all of the calls.
3. **Each range of a read visited all newer cells** of the partition, of every kind.
4. **The leader found itself slow**, and passed the load on to the next node. The followers' probes timed out too.
