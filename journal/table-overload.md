# Timeouts that made overload worse

## Problem

The first client gave each call 5 s and then sent it again, to get past a connection that a partition had broken. On a machine with a load average of 17, twelve callers reading 4,000 rows each then failed at a deadline of 60 s, with all three replicas timed out. The nodes were still working through requests whose callers had already sent them again.

## Changes

- A call gets the whole remaining deadline. A connection that is silent for 1 s sends a keepalive, which the node echoes from its network thread, and closes after 4 s more. That tells a busy node from a broken link.
- A node refuses a request that has been queued for 3 s, without running it.
- The hedge delay follows recent latency without a cap, separately for small and large reads. It had been capped near 1 s, so under overload large reads went to all three replicas.

The three went in together, so their separate gains are not known. The same benchmark then completed at a load average of 21.

## What the profile showed next

Half of the CPU was in RocksDB seeks, and half of that in looking up partitioned filters and indexes in the block cache. They are now unpartitioned and outside the cache, so their memory grows with the number of keys, by 10 bits a key for the filter.
