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

**Next step.** Run that load until the caches have been full for some time. No test shows the bug yet.
