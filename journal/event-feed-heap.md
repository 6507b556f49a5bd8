# A full event feed exceeded the heap of a storage node

- **Found by:** a model's review of the code, while it looked for [the growth of a node's memory](storage-node-memory.md).
- **Symptom:** The manual asked for storage nodes of 1 GiB, whose default heap is 256 MiB. The feed is metadata, so a node of a
  three-node cluster holds all 16 shards on its heap, and exits when that is full.
- **Cause:** A shard stores 36 MiB of events, and a cell has about 200 bytes of overhead. MicroRaft also kept each group's last
  snapshot on the heap, a starting node loaded all snapshots at once, and a catch-up collected all chunks of all groups.
- **Fix:** `RaftLogStore` evicts a snapshot chunk once it is durable, and a start reads the chunks of one group at a time.
  [The sizing](../docs/capacity.md#sizing-a-cluster) now has the measured figure. The retention is unchanged.
- **Measured:** Single-voter Raft replicas on RocksDB in one JVM with the serial collector, one shard per group, and cells of 180
  bytes. The figures are the live heap after a full collection, of which 6 MiB is there without a group.

  | Build | Shards | Filled | After a snapshot | After a restart |
  | --- | --- | --- | --- | --- |
  | 0.2.0 | 1 | 81 MiB | 121 MiB | |
  | Before the fix | 1 | 81 MiB | 121 MiB | |
  | With the fix | 1 | 82 MiB | 82 MiB | |
  | With the fix, `-Xmx2g` | 16 | 1,201 MiB | 1,247 MiB | 1,247 MiB |

  By extrapolation, 16 shards took about 1,840 MiB before. With the fix, three whole nodes in one JVM held one full shard in 252 MiB,
  of which 18 MiB was there without it. After each in turn had lost its disk and received the snapshot, they held 243 to 282 MiB, and every
  cell was intact. Peaks were not sampled, and no full feed ran on separate processes.
- **Not done:** The cells themselves still do not fit a node of 1 or 4 GiB with the default heap. That needs old events in the content
  table, and so a new format with its own expiry, sweep and recovery. A larger default heap would also raise `memory_budget`, and
  overcommit a machine that a node shares with a front end.
- **Cost:** A start reads each snapshot twice. A leader reads each chunk that it sends, and a follower reads back those that it has
  received. No format changes.
- **Tests:** `SnapshotEvictionTest`. `MetadataHeapSlowSuite` is expected to fail.
- **Later:** [The cells moved to the disk](metadata-on-disk.md), which removed the limit and both tests.
