# Streaming large packs

## Problem

An uncached clone cost 3.2 times a cached one. Each chunk of 256 KiB took its own storage request, a new array, a SHA-256 and a
copy into a cache that then dropped it. The goals were 0.4 of release 0.3.0's CPU per GB uncached, and 0.65 cached. Both are missed.

## Method

3 storage nodes and 2 front ends ran on one idle machine with 32 AMD EPYC cores, with TLS on both hops. Three `curl` processes each
cloned another generated history of 2 million objects (449 MB) over loopback. Each clone wanted a new commit, so no trailer was
cached. One front end had the default cache, and one had 96 MiB. CPU is that of all five processes, from `/proc`, after about 30 s of
warm-up. The storage nodes' data was in the page cache. The depth-1 clones (56 MB) followed `DELETE /cache`, so they include planning.

## Result

Each figure is the median of 7 rounds, or of 11 for depth 1. The builds alternated.

RESULT_TABLE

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

SECOND_ABLATION

A pool of release 0.3.0, served by the new build without a compaction, took 4.77 (4.65 to 5.05) uncached.

## Where the time goes

The limit is one thread doing each operation alone on 256 KiB pieces, in a small program on the same kind of machine. The cipher's figure is
from [read-rooflines.md](read-rooflines.md), for AES-128; `curl` negotiates its own suite. The other columns are shares of an async-profiler
profile, times the measured total. One clone is one stream, so there is no tail to report.

PROFILE_TABLE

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
- I expected the limits from single-threaded loops to hold. A copy or checksum costs up to four times as much when another core wrote the bytes.

## Next steps

1. Read, encrypt and write each value on one thread of the storage node, without blocking an event loop on the disk.
2. Let the clone's own thread read a connection that it has for itself. That would save the front end's copy between cores and the wake-ups.
3. For cached clones, only less SHA-1 or fewer socket writes can reach the goal: share the digest's state after a common prefix, and serve static packs.
4. Record offsets per chunk and not per entry, from a list of each chunk's bases.
5. Read verified ranges of 16 KiB. That needs a checksum per range, and had no caller yet.
6. Keep the chunks of incompressible blobs by reference in a compaction.
7. Measure a pool beyond the storage nodes' page cache, on many machines, and small reads beside bulk reads. None of these was measured.
