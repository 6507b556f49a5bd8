# A storage node's memory grows under steady load

**Found by** a load test, in which a node still grew by 4 MiB a minute after 39 minutes. The cause is not established.

**Reading** of the node, repair and RocksDB code found no leak. These parts fill slowly:

| Part | Bound |
| --- | --- |
| RocksDB's block caches and write buffers | `memory_budget` |
| The heap that the JVM has touched | A quarter of the machine's memory |
| Recent batch IDs | 32,768 |
| Applied commands and log entries | 256 KiB and about 9,000 entries per group |
| RocksDB's filters and block indexes, and metadata cells | None: they grow with the stored data |
| Freed memory that glibc keeps | None: only front ends trim it |

**Measured.** Three nodes with a budget of 64 MiB each and one client ran in one JVM with a fixed, pre-touched heap. Each step wrote 12 content cells, read 12, and replaced one metadata cell. From step 2,000 it also deleted 12 cells.

| Steps | Live heap | Resident anonymous memory |
| --- | --- | --- |
| 0 | 14 MiB | 192 MiB |
| 3,000 | 34 MiB | 261 MiB |
| 6,000 | 40 MiB | 303 MiB |

The growth of 111 MiB was within the 144 MiB that RocksDB may use there, so the run neither shows nor excludes a leak. A second run with 32 writers failed, because other processes had saturated the machine.

A third run lasted 26 minutes, with budgets of 32 MiB, a pre-touched heap of 192 MiB and 4 writers. Each step wrote, read and deleted 6 content cells, and replaced 3 metadata cells of 1,500 bytes.

| Minutes | Steps | Live heap | Resident anonymous memory |
| --- | --- | --- | --- |
| 0 | 0 | 17 MiB | 251 MiB |
| 4 | 1,291 | 48 MiB | 303 MiB |
| 12 | 4,141 | 55 MiB | 320 MiB |
| 20 | 6,472 | 54 MiB | 324 MiB |
| 26 | 8,635 | 55 MiB | 324 MiB |

With a constant amount of data, the table's memory levelled off. The run had only 5 steps a second, so it does not exclude a leak of under about 1 KiB per step.

A second reading found no leak either, and two more things that fill slowly:

- The serial collector keeps promoted garbage until the old generation is full, so resident memory rises steadily toward the heap's limit.
- The event feed is metadata, so its 16 shards of up to 32 MiB are on the heap of three nodes each, and again in each group's last snapshot. They fill in about 6 days at 20,000 pushes an hour, which is too slow to explain 4 MiB a minute. [The snapshots have since left the heap](event-feed-heap.md).

A fourth run used separate processes for 103 minutes: 3 storage nodes and 2 front ends, at 1 unit of the hosting mix a second on a history of
50,000 objects. Each node had a budget of 64 MiB and a pre-touched heap of 512 MiB. The figures are the range of the three nodes.

| Minutes | Live heap | Resident anonymous memory |
| --- | --- | --- |
| 0 | 12 to 13 MiB | 689 to 696 MiB |
| 28 | 16 MiB | 707 to 711 MiB |
| 59 | 17 MiB | 712 to 713 MiB |
| 103 | 18 MiB | 716 to 718 MiB |

After the first 28 minutes, that is 0.1 MiB a minute, while the data grew. So the first test probably saw a heap and a budget that were still
filling. It had another load, and has not been repeated. No test shows the bug yet.
