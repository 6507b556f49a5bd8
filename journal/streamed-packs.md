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
| A node's memory | At first, over a limit it answered "too large". Now it loads a value only when the socket can take it. | A queue would let a paused front end block the others. |
| A pack larger than the cache | At first it took only free space, and chunks unused for 10 minutes. [A later design](clone-cache-admission.md) replaced that. | Caffeine decides on admission after the copy. Offering a sample of the chunks would still evict those that are read once. |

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
read was removed. Half of its front ends have an off-heap cache, which never fills. It also failed when a checkpoint was used for the wrong prefix. The table's simulation has no value files, so only `StreamedCloneTest` and unit tests cover deferred loads.

## The second pass

It added [checkpoints of the SHA-1](pack-checkpoints.md), [a new admission to the cache](clone-cache-admission.md) and deferred loads on the storage nodes. All three goals are still
missed: [performance.md](../docs/performance.md#cpu-per-byte-of-a-clone) has every run of 7b19707 against c043d8d. The method is the one above, with
one history in three pools and medians of 5 rounds, or 9 for depth 1. The host withheld 441 of 10,463 CPU seconds, and the ranges show it.

| CPU s per GB, from profiles of 7b19707 with no checkpoint to use | Limit | Uncached | Cached | Depth 1, empty caches |
| --- | --- | --- | --- | --- |
| Storage node: read; encrypt; send | 0.05; 0.12; 0.29 | 0.17; 0.32; 0.45 | | 0.18; 0.39; 0.51 |
| Receive; decrypt | 0.15; 0.12 | 0.18; 0.38 | | 0.22; 0.47 |
| Copy into an array; copy into or out of the cache | 0.07 | 0.16; 0 | 0; 0.10 | 0.16; 0.19 |
| Checksums of chunks and of the pack | 0.09 | 0.26 | 0.07 | 0.29 |
| Walk trees and plan | 0 | 0 | 0 | 0.71 |
| Slice chunks, record offsets, copy into packets | 0.02 | 0.30 | 0.24 | 0.31 |
| SHA-1 | 0.50 | 0.57 | 0.60 | 0.56 |
| Encrypt; send | 0.12; 0.29 | 0.31; 0.43 | 0.35; 0.38 | 0.38; 0.49 |
| JIT, GC, idle work and the rest | 0 | 0.57 | 0.05 on the front end | 1.8 |

The profiler adds about a fifth. SHA-1, TLS and the sockets are 2.6 uncached and 1.3 cached in it, so the cause of the miss is unchanged.

These ran on 8 cores of a machine with a load average of 150 to 200, in 6 interleaved rounds of two clones of one repository, without the JIT's time.

| Tried | CPU s per GB: median (range) | Verdict |
| --- | --- | --- |
| Cached: buffers of 256 KiB, writes of 1 MiB | 1.54 (1.43 to 1.96) | Kept |
| Buffers of 64 KiB and writes of 256 KiB, to stay in the L2 cache | 1.64 (1.43 to 1.78) | No gain |
| The same without the 32 KiB buffer for short pieces | 1.60 (1.53 to 1.80) | No gain |
| The same with a socket buffer of 256 KiB | 1.59 (1.37 to 2.04) | No gain |
| One write per buffer of 128 KiB; of 256 KiB | 1.58 (1.42 to 1.92); 1.55 (1.34 to 1.79) | No gain |
| Uncached: the node loads all 16 values, and then sends them | 3.13 (2.82 to 3.25) | Replaced |
| The node loads each value when its socket can take it | 3.12 (2.93 to 3.22) | I expected 0.3 less. Kept because a slow caller now holds one value, so no budget degrades the reads of 200 front ends to single cells. |

A quarter of the send was in `tcp_write_xmit` and in timer interrupts: without the `fq` queueing discipline, BBR paces with timers. A loopback sender took 0.33 to 0.38 s per GB with BBR, and 0.22 to 0.25 with
CUBIC, in 4 alternating runs. That is the host's choice, so the servers leave it alone.

A thread that reads its own storage connection was not built: it would save the 0.16 of one copy and some wake-ups, and lose hedging while the client is slow.

## Depth-1 clones that wait for seconds

Release 0.3.0 gave a first byte after 7 s at p99, at 3.33 units per second in the production configuration. It needs 7.4 CPU s per unit, so that rate asks for 25 cores, and the servers have 16.
Two runs had 8 million objects, 300 forks and 5,000 pushes, after under a minute of warm-up, on different machines.

| Build | Units per second | CPU s per unit | Mean time of a clone of either kind | Threads waiting for a CPU permit | Depth-1 first byte, p99 |
| --- | --- | --- | --- | --- | --- |
| Checkpoints after each segment | 3.33 | 8.16, 8.20, 7.57 | 4.2 s | 23 more after 24 s | Not recorded |
| 7b19707 | 2 | 8.05, 8.19 | 1.5 s | 27 more after 16 s | 430 ms, 535 ms |

The front ends read under 0.4% of the bytes that they sent from storage, so the cause is saturation and not a cold cache. That the wait is in the queue for slots was inferred, not measured.
A byte cost twice as much as on an idle machine, probably because the virtual cores are hyperthreads that the clients share. In the second run the front ends' CPU was: JIT 17%, encryption 16%, sends 16%, SHA-1 9%,
copies and checksums 11%, slicing and offsets 7%, and planning and re-encoding 8%. Neither release 0.3.0 nor git ran on those machines, so the runs show no gain per unit, and the goal of 0.17 of git's CPU is not near.

## The third pass

It changed nothing in this path, and the three goals stay missed. One clone at a time, on 8 cores of a machine with a load average of 100, three alternating runs of 8d4bda49 against c043d8d:

| CPU s per GB, all processes | c043d8d | 8d4bda49 | Ratio of the medians | Goal |
| --- | --- | --- | --- | --- |
| Full clone, uncached | 7.54, 5.26, 5.24 | 3.83, 3.23, 3.06 | 0.61 | 0.4 |
| Full clone, cached | 2.05, 1.51, 1.76 | 1.74, 1.53, 1.70 | 0.97 | 0.65 |
| Depth-1 clone, empty caches | 11.7, 10.0, 7.12 | 6.61, 5.93, 5.93 | 0.59 | 0.4 |

A busy machine slows all stages alike, so these profiles are scaled to SHA-1's 0.50 on an idle one. They omit the JIT, and no pack had a checkpoint.

| CPU s per GB | Limit | Uncached | Cached | Depth 1, empty caches |
| --- | --- | --- | --- | --- |
| Storage node: read; encrypt; send | 0.05; 0.12; 0.29 | 0.09; 0.13; 0.28 | | 0.08; 0.14; 0.35 |
| Receive; decrypt | 0.15; 0.12 | 0.10; 0.14 | | 0.09; 0.16 |
| Copy into an array, and into the cache | 0.07 | 0.08 | 0.09 | 0.18 |
| Checksums | 0.09; cached 0.03 | 0.08 | 0.02 | 0.07 |
| Slice chunks, record offsets, copy into packets | 0.02 | 0.21 | 0.12 | 0.18 |
| Walk trees | 0 | | | 0.27 |
| SHA-1 | 0.50 | 0.50 | 0.50 | 0.50 |
| Encrypt; send | 0.12; 0.29 | 0.12; 0.33 | 0.10; 0.20 | 0.10; 0.21 |
| Wake-ups, the node's prefetch, GC and idle work | 0 | 0.54 | 0.03 | 1.14 |
| Total | 1.82; cached 1.03 | 2.60 | 1.06 | 3.47 |

Every stage that moves or transforms bytes is at its limit. SHA-1, TLS and the sockets are 75% of a cached clone and 62% of an uncached one. With no other cost, and an unchanged share of the JIT, the ratios would be 0.73 and 0.38, so the cached goal needs fewer hashed bytes, and the uncached one that too or no overhead at all.
The cached total was between 1.06 and 1.41 in the profiles of this pass, mostly because a send took 0.20 to 0.32.

| Tried on a cached clone | Result |
| --- | --- |
| Buffers of 66 KiB with writes of 256 KiB; of 128 KiB with writes of 128 and of 512 KiB | Sends took 0.21 and 0.34 in one profile each, against 0.27 and 0.32. In [the mix on 2 cores](stream-scheduling.md), the streams took 76 and 71 CPU s against 70. |
| A send buffer of 512 KiB | 0.28: the same |
| `TCP_NOTSENT_LOWAT` of 256 KiB, through a preloaded library, in 12 interleaved rounds | The front end took 1.72 against 1.49 |
| CUBIC instead of BBR, likewise | 1.41 against 1.49, within the noise |
| Other thresholds for `rep movsb`, since BoringSSL's copy of each record uses glibc's SSE2 `memmove` | Within the noise. The copy is 0.03. |
| AES-128 instead of curl's AES-256 | Not built. Both use VAES, and the storage hop's AES-128 costs the same in the table. |

The bytes that the fleet read from storage are capacity misses. Its front ends have 1.85 GB for 3.75 GB of chunks. The best fixed content, all tips and then the largest pool, would miss about 520 GB in the phase at 30x, which read 464 GB.
So no admission policy can lower them much.

## Next steps

1. Skip the work per entry for a segment's leading complete chunks, with a cached list of the headers to rewrite. That is at most 0.09, and relocation needs the written numbers.
2. With a checkpoint, send a complete chunk from the cache's pages straight to the TLS engine. That needs pinned pages, and would save up to 0.12.
3. A depth-1 clone through a cold front end spends 0.7 s per GB on its tree walk.
4. Keep the offsets of bases by location. Relocation needs the set of written numbers, which is what costs a cache miss per entry.
5. Measure a pool beyond the storage nodes' page cache, on many machines, small reads beside bulk reads, and the mix beside git on one machine. None of these was measured.
