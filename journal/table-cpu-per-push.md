# The table's CPU per small push

## Problem

2,000 pushes a second on 32 cores leave about 3 ms per push for the table. At 6dfc5f9 the whole system reached 732 a second. A push made 21 storage requests, and cost about 9 ms on the storage nodes and 3 ms in the table client.

| Share of the storage nodes' CPU | |
| --- | --- |
| Row reads: 39 keys on 2 replicas | 23% |
| Sockets and `epoll_wait` | 20% |
| Write-ahead log and fsync | 11% |
| Memtable inserts | 8% |

In the client, futex and eventfd calls that park and wake threads took 37%.

The floor, estimated: 20 requests at 30 µs for four system calls, 150 skip-list or filter operations at 1 µs, and a share of 9 fsyncs make about 1 ms. The rest is threads that wake on a cold core for one message. A seek took about 25 µs there.

## Options

`TableBenchmark push` starts 2,000 pushes a second on 6 nodes and 8 clients in one process, on a 32-core virtual machine. A push makes 2 metadata reads, looks up 12 rows, reads 3 chunks, and writes one chunk of 6 KiB, 25 index cells and the metadata. The switches are in 20d33f1, and were removed in a091366. The figures are from 3 runs of 4 s, after 4 s of warm-up, without the JIT compiler's threads.

| | CPU ms per push | p50 ms | Kept |
| --- | --- | --- | --- |
| Quorum lookups, and a read after the index write | 6.09 (6.05 to 6.67) | 10.0 | |
| `readRowsFromAny` and `writeAndReadRows`: the reference for the rows below | 5.37 (5.23 to 5.52) | 9.6 | yes |
| No empty append to announce each Raft commit | 5.31 (5.18 to 5.48) | 9.4 | no: within noise |
| One periodic timer instead of a timed park per call | 5.11 (5.05 to 5.42) | 9.4 | yes; lower in each pair of runs |
| At least 2 ms between commits that had several writes | 5.04 (4.93 to 5.14) | 10.3 | yes |
| A busy event loop polls each 300 µs | 4.93 (4.85 to 5.00) | 11.5 | yes |
| One content thread per node instead of 4 | 4.92 (4.91 to 5.05) | 9.3 | no |
| One thread per client instead of 5 | 4.76 (4.72 to 4.79) | 8.7 | below 80 MB/s |
| All six | 3.94 (3.81 to 3.95) | 12.1 | |

Every variant kept up with 2,000 writes and 4,000 reads a second in one Raft group.

- A node's content thread also reads RocksDB. With one, a node would have one disk read in flight, and one core for a hot index tablet. That is not worth 8%.
- One client thread would likewise limit a cold clone and delay metadata reads behind it. So a client that moves bulk data switches to a second set of connections.
- `writeAndReadRows` reads before it writes. Reading afterwards is simpler, but then all three replicas seek to each new cell. Before the write, Bloom filters rule the rows out: an absent row cost a fifth of a present one. The price is `PendingCells`, without which `RowRaceTest` fails.
- One request per node for several tablets was not built. Frames to one node already share a socket write and an fsync, and with 60 nodes two tablets rarely share a node.

## In the whole system

Commit 9655252 has the four kept switches. `packtable-bench run --scenarios push-rate` with 50,000 objects and 300 forks compared it with its parent, alternately on 32 cores. Each figure is the third 17 s run of a new cluster, which was still compiling. The host was busy during the first pair.

| | Parent | 9655252 |
| --- | --- | --- |
| Pushes per second | 870, 1,280, 1,350 | 1,140, 1,260, 1,380 |
| CPU ms per push, all processes | 23.7, 17.5, 17.2 | 18.3, 17.9, 16.5 |
| p99 ms | 396, 263, 253 | 252, 239, 240 |

That is within noise, although CPU was lower in 8 of the 9 pairs when the two earlier runs count too. A saturated machine has few idle cores to wake, so it may gain less than the table benchmark did. The table misses its share of 3 ms. What is left is the number of requests and RocksDB's cost per index key.

## Cold clones

A 256 KiB chunk cost the node and the client 507 µs (495 to 534), or 1.9 s/GB without SHA-256, and 436 µs (429 to 443) with all six switches. One loopback stream costs 0.23 s/GB, so this is far from the floor.

Delivering chunks off-heap was not built. In a profile of the hosting mix with 128 MiB caches, clearing and filling the heap array was 3% of the samples in the table client, CRC-32C 3% and SHA-256 42%. The kernel's receive path cost about 6 times as much as the array.

## The four switches are removed

Commit c195aae removes the polling event loop, the periodic timer, the single client thread and the commit delay; its parent 0b46db5 is the last that has them. `packtable-bench run --scenarios push-rate,requests` compared the two alternately on 32 cores, with 30,000 objects, 300 forks, 6 storage nodes and 3 front ends. Each figure is the median of three measurements on a new cluster. The host was busy during the first run with the switches.

| | With the switches | Without |
| --- | --- | --- |
| Pushes per second | 715, 1,160, 1,350 | 1,520, 1,440, 1,160 |
| CPU ms per push at that rate | 20.5, 16.8, 14.0 | 13.9, 14.5, 15.4 |
| p50 of a push from 8 clients, ms | 26.9, 19.7, 16.5 | 15.5, 14.8, 17.2 |
| p50 of a ref poll, ms | 4.14, 2.08, 1.90 | 1.70, 1.86, 1.88 |

Together they gain nothing that this benchmark can see, so they were not measured one by one.
