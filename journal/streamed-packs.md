# Streaming large packs

## Problem

An uncached clone cost 3.1 times a cached one. Each chunk of 256 KiB took its own storage request, a new array, a SHA-256 and a
copy into a cache that then dropped it. The goals were 0.4 of release 0.3.0's CPU per GB uncached, and 0.65 cached. Both are missed.

## Method

3 storage nodes and 2 front ends ran on one idle machine with 32 AMD EPYC cores, with TLS on both hops. Three `curl` processes each
cloned another generated history of 2 million objects (449 MB) over loopback. Each clone wanted a new commit, so no trailer was
cached. One front end had the default cache, and one had 96 MiB. CPU is that of all five processes, from `/proc`, after about 30 s of
warm-up. The storage nodes' data was in the page cache. The depth-1 clones (56 MB) followed `DELETE /cache`, so they include planning.

## Result

Each figure is the median of 7 rounds, or of 11 for depth 1. The builds alternated.

| CPU s per GB, all processes | c043d8d | 639dec6 | Ratio of the medians | Goal |
| --- | --- | --- | --- | --- |
| Full clone, uncached | 5.64, 5.04, 5.16 | 3.70, 3.54, 3.42 | 0.69 | 0.4 |
| Full clone, cached | 1.71, 1.67, 1.65 | 1.62, 1.58, 1.53 | 0.95 | 0.65 |
| Depth-1 clone, empty caches | 7.87, 6.98, 7.16 | 5.86, 5.62, 5.03 | 0.78 | 0.4 |

The depth-1 row includes the changes to planning and re-encoding between those commits. An earlier series, before the checksum moved to the
event loop, gave ratios of 0.69, 0.94 and 0.75.

## Each step by itself

One build had a switch for each step. Each row turns one step off, in 5 interleaved rounds. This series ran slower than the others.

| Uncached clone | CPU s per GB: median (range) | Gain |
| --- | --- | --- |
| All steps, with the checksum computed by the reading thread | 3.94 (3.72 to 4.10) | |
| One request per chunk, instead of one per run of 16 | 4.99 (4.38 to 5.59) | 1.05 |
| Requests of 4 chunks | 4.26 (3.85 to 4.40) | 0.32 |
| SHA-256 instead of the checksum | 4.44 (4.18 to 4.54) | 0.50 |
| Every chunk is offered to the full cache | 4.40 (3.85 to 4.72) | 0.46 |
| A new array for each chunk | 4.11 (3.74 to 4.71) | 0.17, within the noise |

| Cached clone | CPU s per GB: median (range) | Gain |
| --- | --- | --- |
| All steps | 1.75 (1.62 to 1.88) | |
| Socket writes of 256 KiB instead of 1 MiB | 1.81 (1.63 to 2.14) | 0.06, within the noise |
| Offsets recorded inside the copy loop | 1.76 (1.61 to 2.03) | None that this shows |

With 8 concurrent clones of one repository, a prototype of the larger writes took 1.57 to 1.72, and writes of 256 KiB 1.74 to 1.90.

A second series had 9 rounds.

| Variant | CPU s per GB: median (range) | Against 639dec6 |
| --- | --- | --- |
| Uncached, 639dec6 | 3.65 (3.37 to 4.07) | |
| The reading thread computes the checksum, instead of the event loop | 3.80 (3.34 to 3.97) | 0.15 more, within the noise. The profile agrees: 0.44 for copy and checksum, against 0.33. |
| The storage node reads its disk on the event loop | 3.63 (3.29 to 3.93) | The same, so it was not kept |
| Cached, 639dec6 | 1.65 (1.58 to 1.69) | |
| Socket writes of 256 KiB | 1.66 (1.57 to 1.83) | The same |

So the larger writes gained only with 8 clones. With 3, the profile even shows more time in the write and less in the cipher.

A pool of release 0.3.0, served by the new build without a compaction, took 4.77 (4.65 to 5.05) uncached.

## Where the time goes

The limit is one thread doing each operation alone on 256 KiB pieces, in a small program on a busy machine of the same kind.
SHA-1 took 0.65 there, so the table has its cost in these profiles instead. The cipher's figure is
from [read-rooflines.md](read-rooflines.md), for AES-128; `curl` negotiates its own suite. The other columns are shares of an async-profiler
profile, times the measured total. One clone is one stream, so there is no tail to report.

| CPU s per GB | Limit | Uncached, c043d8d | Uncached, 639dec6 | Cached, c043d8d | Cached, 639dec6 |
| --- | --- | --- | --- | --- | --- |
| Storage node: read from the page cache | 0.05 | 0.18 | 0.15 | | |
| Storage node: encrypt and send | 0.41 | 0.70 | 0.64 | | |
| Receive | 0.15 | 0.18 | 0.14 | | |
| Decrypt | 0.12 | 0.33 | 0.33 | | |
| Copy into an array, and verify | 0.08 | 0.88 | 0.33 | | |
| Copy into or out of the cache | 0.07 if cached | 0.11 | 0 | 0.06 | 0.06 |
| Slice chunks, and the trailer cache's CRC | 0 | 0.28 | 0.12 | 0.11 | 0.10 |
| SHA-1 | 0.50 | 0.56 | 0.51 | 0.53 | 0.46 |
| Copy into packets | 0.02 | 0.08 | 0.11 | 0.10 | 0.05 |
| Encrypt | 0.12 | 0.30 | 0.28 | 0.25 | 0.18 |
| Send | 0.29 | 0.37 | 0.33 | 0.31 | 0.46 |
| Wake threads | 0 | 0.34 | 0.06 | 0.01 | 0.01 |
| JIT compilation | 0 | 0.20 | 0.25 | 0.21 | 0.13 |
| The rest | 0 | 0.53 | 0.29 | 0.09 | 0.13 |
| Total | 1.74; cached 1.00 | 5.04 | 3.54 | 1.67 | 1.58 |

The goals are 2.06 and 1.09, which is 1.2 and 1.1 times the limit. An uncached clone is now at 2.0 times the limit, and a cached one at 1.6.
SHA-1, TLS and the sockets alone take 2.23 uncached and 1.10 cached, so no change to the store's own code can meet either goal.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| Where the run prefix and checksum are | In the chunk's row, which the segment header holds | The sweep, salvage, the cache's key and its refill list all work on rows, and needed no change. It costs 12 bytes per chunk. |
| The request for a run | The existing read of up to 16 cells | Placement alone makes it one request, so it needs no cluster version. A front end of this build cloned git/git from nodes of 0.3.0. |
| The checksum | CRC-32C and CRC-32 together | Each takes 0.03 s per GB with the JVM's intrinsic. No library was timed. |
| Direct buffers or arrays on the front end | Reused arrays | The JDK's SHA-1 needs an array: on a cold direct buffer it took 0.73 s per GB, and 0.69 with our own copy. Arrays count toward the heap that admission control reserves, and one that a hedged or abandoned read drops is ordinary garbage. Retained Netty buffers were not built. |
| One thread | No: the event loop receives, and a task per run waits for it | Hedging keeps working while the client is slow, and the simulation runs this code. The price is in the table above. |
| A node's memory | Over a limit, it answers "too large", and clients ask for one cell at a time | A queue would let a paused front end block the others. |
| A pack larger than the cache | Takes only free space, and chunks unused for 10 minutes | Caffeine decides on admission after the copy. Offering a sample of the chunks would still evict those that are read once. |

## What failed

- I expected header rewriting to be the cost per entry. Only 3% of the entries get a new header. The cost is the cache miss that records each
  entry's offset. A branch-free test for the entries to rewrite changed nothing: the loop stayed at a fifth of SHA-1's time.
- Netty's pooled allocator, tried in the hope of buffers that stay in the CPU's cache, moved no line of the profile. That was on a busy machine.
- A storage node that flushes after every 4 values took 3.93 against 3.94.
- I expected the limits from single-threaded loops to hold. The copy and the checksum cost four times as much, probably because other
  cores own those cache lines. No hardware counters were available to confirm that.

## Tests

`StreamedCloneTest` compacts, flips bytes and kills a node while a clone waits for its client. `BulkReadTest` and the random schedules do the
latter two in the table's simulation. The store's simulation failed, as it should, when an array was recycled early and when the check of a bulk
read was removed. It still has no off-heap cache.

## Next steps

1. Let the clone's own thread read a connection that it has for itself. Receiving, decrypting and verifying are 0.45 above their limit.
2. Pass each value of a storage node through one small buffer, from the read to the socket. Changing only the thread gained nothing.
3. For cached clones, only less SHA-1 or fewer socket writes can reach the goal: share the digest's state after a common prefix, and serve static packs.
4. Record offsets per chunk and not per entry, from a list of each chunk's bases.
5. Read verified ranges of 16 KiB. That needs a checksum per range, and had no caller yet.
6. Keep the chunks of incompressible blobs by reference in a compaction.
7. Measure a pool beyond the storage nodes' page cache, on many machines, and small reads beside bulk reads. None of these was measured.
