# Reads on a storage node

## Problem

A read of up to 64 keys ran on the event loop that received it, and so did `sendfile`. One page-cache miss therefore stalled every connection of that loop. Under TLS a value was also copied from the file to a temporary buffer, to the heap and back to direct memory, and was encrypted in pieces of 16 KiB. Separately, reads had been seen to stay slow after an outage.

## What changed

- Small requests run on up to 16 threads of their own. A connection has at most 8 reads of cells in progress.
- A value is read straight into a pooled direct buffer, which TLS encrypts in one piece. `sendfile` is gone, because it reads the disk on the event loop.
- A caller's verifier, such as the store's SHA-256, replaces the CRC-32C.
- Calls that wait for an unavailable tablet share one retry per 10 ms.

## Measurements

`TableBenchmark` compared 0b46db5 with its parent, alternately on 32 cores. CPU is that of the nodes and clients together. All data was in the page cache, and the benchmark passes no verifier, so neither the first change's purpose nor the third change is measured. The host was busy during the first run before, and during the last two after.

| | Before | After |
| --- | --- | --- |
| CPU µs per read of 256 KiB, mutual TLS | 815, 806, 804 | 830, 862, 948 |
| The same, but still in pieces of 16 KiB | | 1,078, 860, 960 |
| The same without TLS | 578, 555, 490 | 577, 772, 621 |
| CPU ms per push, mutual TLS | 5.4, 4.5, 4.8 | 4.9, 5.3, 5.1 |
| Requests around a 5 s outage, at 2,000 reads a second | 378,000, 352,000, 385,000 | 56,000, 57,000, 59,000 |
| CPU s around that outage | 44, 34, 39 | 26, 24, 29 |
| ms from the restart to the last read slower than 100 ms | 1,184, 885, 1,331 | 1,085, 1,172, 1,217 |

## Conclusions

The guess that copies dominate a cold byte was wrong: with two fewer, a read under TLS costs no less. The likely reason is that handing it to another thread and back costs as much as they did. The change is kept, because a disk read must not stall a network thread.

The outage costs a seventh of the requests, but ends no sooner on a machine with idle cores. With or without the change, the table's backlog is gone within half a second of its first answer, so slowness that lasts longer arises above the table.

A CPU profile of `TableBenchmark chunks` under TLS, taken afterwards on a busy machine, is flat. Waking and parking threads took about 17% of the samples, socket reads and writes 11%, `memmove` 5%, AES-GCM in both directions 6% and `pread` 3%. Fewer, larger requests look more promising than fewer copies.
