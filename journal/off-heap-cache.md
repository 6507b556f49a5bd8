# The chunk cache outside the heap

## Problem

The default cache stopped at 1 GiB, and the largest pack has 1.74 GB. With TLS and 200 forks, release 0.1.0 took 12.4 CPU s
per unit of the mix and 7.4 per clone. With a larger heap whose cache held the pack, it took 8.7 and 4.2. But G1 needs a quarter
of the heap as a reserve ([full-gc-pauses.md](full-gc-pauses.md)), which a machine of 4 GiB cannot spare beside that pack.

## Options

| Design | Decision |
| --- | --- |
| Reference-counted buffers that readers use in place | Not built. A dozen classes keep slices of chunks, and one missed count serves another repository's bytes. It would save one copy within the L2 cache, about 2% of the CPU. |
| Pages of 16 KiB that are only copied in and out | Built. A read locks its entry for one copy. A large pack passes every chunk through one array, so it allocates none. |
| A tier on local disk | Not built or measured again. A front end's page cache counts as its memory, and what it reads back needs SHA-256 again: see [read-rooflines.md](read-rooflines.md). |

Caffeine's admission by frequency keeps a stable part of a scan: with three times the cache's size, a test requires hits for three
quarters of the cache in every pass. The same policy keeps the chunks of a replaced segment, which were popular. So a large
pack that misses a full cache first evicts its pool's other writes.

That test failed in 14 of 60 runs. Caffeine admits some entries by `ThreadLocalRandom`: with that generator's seed fixed by
reflection, 20 scans had the same worst pass and mean. Over 1,000 unseeded scans, the worst pass had 625 to 837 hits, and 165
scans were below the limit of 750. The limit was inside the policy's normal range. It now applies to the mean of 25 caches in
each pass, and a second limit of 870 applies to the mean of all passes, whose median is 898.

## Collector

A prototype on the store of 0.1.0 had this cache and [TLS on the response's thread](response-streaming.md). It served 8 million
objects of seed 1 at 2 units per second, with heaps of 1,228 MiB. Each row is one start, a minute old; the clones ran 3 times.

| Options | CPU s per clone | Collector's share of the CPU | Cores; poll p99 in ms, of the first 40 units |
| --- | --- | --- | --- |
| G1 from half of the heap | 2.69 to 2.74 | 3.8% | 12.9; 279 |
| G1 from 1 GiB, huge pages for the heap and `malloc` | 2.69 to 2.82 | 1.4% | 12.6; 68 |
| The same with ZGC | 2.77 to 2.85 | 3.7% | 13.3; 269 |

ZGC had allocation stalls in one front end of eight, so G1 stays, with the larger initial heap. I expected huge pages to speed up
the copy out of the cache. It went from 3.2% to 3.9%, so they stay off.

## Small data gains little

`bin/packtable-bench run --systems packtable --tls --objects 1000000 --seed 6143 --forks 100 --ageing-pushes 1000
--small-repositories 5 --storage-nodes 3 --frontends 2 --warm-up-seconds 20 --seconds 6 --rates 6` ran with mutual TLS. The pool
fits the old cache. Medians and ranges of 3 alternating runs:

| CPU ms | 3540191 | 5d7fe4d |
| --- | --- | --- |
| One of 12 concurrent clones | 587 (568 to 621) | 512 (470 to 513) |
| Incremental fetch | 3.75 (3.74 to 3.92) | 4.00 (3.91 to 4.22) |
| Small push | 24.3 (23.4 to 25.2) | 29.4 (27.1 to 32.3) |
| Unit of the mix | 1,570 (1,540 to 1,630) | 1,570 (1,530 to 1,620) |

The second commit also has the new push stages, the new [pack order](pack-order.md) and half of the heap. Which of them made a
push a fifth more expensive is not known.

## The price of the pack order

At 359d293, a clone of 8 million objects took 3.35 CPU s, where the prototype took 2.7 on another seed and machine. Sending bases
first needs each entry's offset, and `PackOffsets` was 5% of the front ends' CPU, apparently in cache misses. a604615 flattens its
arrays; that was not timed on 8 million objects. Trailer hits fell from 41% to 31% of the lookups, probably because a
fingerprint now names the newest segments too.

Twelve cold clones took 8.1 CPU s each, and were not profiled. Stored order needs one storage request per chunk, which
[cold-requests.md](cold-requests.md) had avoided.

## What is left

SHA-1, the socket and the cipher are 54% of the front ends' CPU. The first is the only one that a design could remove. Clones
of different forks share all but their last bytes and their header, and the header's object count makes every SHA-1 state differ.
Padding the count with duplicates or unreachable objects would send clients what they did not ask for, so it was not tried.
