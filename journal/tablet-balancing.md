# Balancing on size estimates

## Problem

The fault test on 60 storage nodes timed out waiting for tablets to stop moving. After a zone had returned, chunk tablets
moved about 4 times per second for 7 minutes, until the cluster was stopped. One tablet moved 30 times. The planner's
property test converges, but it reports constant sizes.

## Cause

With constant sizes every move lowers the variance of the load, so the moves had to be changing the sizes.

1. A node gives a tablet away, which leaves garbage in its value file.
2. Space reclamation copies the live values through the ordinary write path, which adds them to the size histogram again.
3. The node reports all its other tablets at twice their size, and the planner took the largest of three estimates.
4. The node now looks fuller than before, and gives away another tablet.

The first guess was RocksDB's rough estimate for memtables. It may add noise, but the double count showed in a unit test.

## Fix

f5b0043 subtracts the copies, and plans on the median estimate, so that one node's error of any cause moves nothing. The two
changes were not measured apart. A pause between rounds of moves was rejected: it would only slow the loop.

30 storage nodes held 900 MB, with a `dead_node_timeout` of 3 s. One zone was killed and restarted 10 s later. Three
alternating runs:

| | Before (4fcfeb4) | After (f5b0043) |
| --- | --- | --- |
| Moves from 25 to 40 s after the zone was ready | 42, 45, 46 | 0, 0, 0 |
| Last move | Still moving at 40 s | Within 10 s |
