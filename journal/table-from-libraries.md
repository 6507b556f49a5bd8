# Building the table from RocksDB, MicroRaft and Netty

## Problem

The store needs write-once cells of up to megabytes, and a linearizable conditional write on the path of every Git request. The headline figure is the CPU of all processes, and 60 storage nodes must fit in about 200 MiB each.

## Running on Cassandra or HBase

Neither was built or measured. This is a judgment from how they are designed.

- Cassandra's linearizable reads and conditional writes are Paxos rounds per partition, which contend with each other. One pool is one partition, with thousands of reads and writes a second. A leader that batches both suits that better.
- Cassandra does not keep a node whose disk was rolled back out of quorums, and that is a fault we promise to survive.
- HBase has the single-row atomic write, but brings HDFS and ZooKeeper, and a region is unavailable while it is reassigned. A dead node should cost a chunk read one hedge.
- Both pass large values through a compacting store and the Java heap. [The value file measurements](value-files.md) show what that costs even in an embedded store.
- Neither is meant for 200 MiB, or for a one-command demo.

The price is that quorums, repair and placement are our code. `table-api` stays within what those systems offer, so that a second backend remains possible.

## Netty framing against gRPC

Commit dd46c97 adds a gRPC transport, and 597093e removes it. It makes unary calls on the same event loops, with direct executors, a 16 MiB window and a marshaller that adds no Protocol Buffers copy of a chunk that is read. It has no authentication.

`TableBenchmark push chunks` with and without `-Dexperiment.grpc=true`, on 32 cores; median and range of 3 alternating runs. CPU is that of the clients and all nodes.

| | Plain framing | gRPC |
| --- | --- | --- |
| A small push of about 14 requests, CPU ms | 5.37 (5.23 to 5.52) | 6.54 (6.53 to 6.81) |
| The same, p50 ms | 9.6 (8.9 to 10.5) | 15.0 (12.8 to 18.9) |
| Read of 256 KiB, CPU µs | 507 (495 to 534) | 889 (872 to 970) |
| The same from 12 callers, GB/s | 4.5 (4.2 to 4.6) | 2.5 (2.4 to 2.6) |
| Write of 256 KiB to 3 replicas, CPU µs | 3,230 (2,660 to 6,370) | 3,950 (3,500 to 4,940) |

Plain framing stays. gRPC cannot use sendfile, and answers Raft's one-way messages. A long-lived stream per connection might close the gap for small requests, and was not tried. The warm-up of 4 s also counts against gRPC's larger code.

The framing is a size, a Protocol Buffers header and raw attachments. We had to write the timeouts, keepalives and reconnection that gRPC would have supplied, and [the first timeout policy was wrong](table-overload.md).

## One thread of control, and a caller that runs its own operation

The replication code is asynchronous and takes a `Scheduler`. On a node that is a Netty event loop. On a client it is the calling thread, which drains a queue until its operation ends, so operations need no locks and SHA-256 runs off the event loops. In tests it is a simulation with virtual time, so the same code runs there unchanged.

## Footprint

Three node processes with a 56 MiB heap, a 32 MiB budget, the serial collector and C1 only: 104 MiB resident and 25 threads when idle, with 92 KiB on disk. Through all of `TableBenchmark` (500 MiB of chunks, 2 million index cells) the peak was 187 to 199 MiB.

Sixty idle nodes in one process used 4 ms of CPU per second each. That profile showed the planner at 7% of the total, because it searched all nodes for each replica each second. It now skips a replica that no move could improve.
