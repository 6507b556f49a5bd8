# Chunk bytes: RocksDB blob files against append-only files with sendfile

## Problem

A cold clone reads thousands of chunks, and each import or compaction writes them three times. The cost that counts is CPU per byte.

## Options

Commit 358ed12 keeps values in RocksDB with blob files. Commit b8c2b39 replaces them by append-only files whose locations are in RocksDB.

`TableBenchmark chunks`: three nodes and a client in one process, 256 KiB values, 12 callers. The figures are process CPU in the last of four rounds, from three alternating runs on a 2-core machine that other work kept busy.

| | Blob files | Value files |
| --- | --- | --- |
| Read, µs per chunk | 820, 705, 701 | 476, 533, 465 |
| Read, CPU s/GB (median) | 2.7 | 1.8 |
| Write to 3 replicas, µs per chunk | 10,440, 11,380, 11,200 | 2,920, 2,840, 3,060 |
| Write, CPU s/GB (median) | 43 | 11 |

The value-file side is a few commits later, and also has one copy less in the frame encoder, so not all of the write gain is from the files.

Blob files write each value to the write-ahead log and again at the flush. They also free space only when compaction happens to reach them: an ageing run used 17.5 GB of disk for 3.9 GB of live replicas.

A second gain was not planned. A flipped bit in a blob file is a RocksDB corruption, which makes the node rebuild its whole content store. In a value file it is one bad cell, which a read or the scrubber rewrites.

## Choice

Value files, for values of 16 KiB or more. Smaller ones stay in RocksDB, so that a small push takes one fsync per node and not two. That threshold was reasoned, not measured. With TLS there is no sendfile, and a value is read into an array.

1.8 CPU s/GB is far above the 0.23 s/GB of one loopback stream. The profile is flat: sendfile, the socket read, and the thread wake-ups of one request per chunk.

## A wrong guess about reclaiming space

RocksDB was at first compacted when the deleted keys reached half of all keys. After a GC, a cluster held 3,360 MB for 1,970 MB of live chunks. Part of that is the object index. But small chunks are few keys and many bytes, so a count of keys misses them. The trigger is now in bytes, and an idle node tolerates 3% of garbage instead of 30%.
