# What a clone takes from the cache

## Problem

A front end with 4 GiB has 1.95 GB outside its heap. The pack of 8 million objects takes nearly all of that, and the fleet has four more pools.
A pack that fitted competed chunk by chunk in Caffeine, and replaced what small requests use. A pack that did not fit took only free space, so
the most popular pool got none once the smaller ones had filled the cache.

## Options

| Design | Verdict |
| --- | --- |
| A protected tier for small requests | Not built. An eighth of the cache would push 12% of the largest pack out, whether small requests need it or not. |
| A share of the heap that re-encoded entries lend to chunks | Not built. In the mix that cache is always full. |
| One scan rate per segment, and an eviction before the clone starts | Built: `ScanAdmission`. A chunk's expected time to its next read is its idle time, or its segment's scan interval if that is shorter. |

## Result

A model of one front end of the fleet at 30 times the customer's rate drove the cache with one page per chunk. It had five pools of 7,300 and 4 times 1,910 chunks,
with 55% of the requests for the first, and ten depth-1 clones per full one. Small requests read 14 chunks a second, log-uniformly from 3,000. The
old policy was a bare Caffeine cache with the same rules. Each figure is the mean share of reads that missed, in 4 runs of 135 units after 15 of warm-up.

| Cache, in chunks | Packs: before | Now | Least possible without small requests | Small requests: before | Now |
| --- | --- | --- | --- | --- | --- |
| 7,390: the largest pack just fits | 0.135 | 0.147 | 0.112 | 0.57 | 0.26 |
| 6,000: it does not | 0.376 | 0.224 | 0.182 | 0.34 | 0.26 |

So where the pack fits, clones pay a tenth more misses for halving those of small requests. This was not measured on a cluster.

## The chunks' share of the heap

It fell from 54% to 29% when re-encoded entries got a cache of their own. A chunk that misses the heap is copied from outside it. In a profile of the mix on an aged pool
(1 million objects, 100 forks, 4,000 pushes, front ends of 4 GiB), those copies and the reads behind them were 14 of 14,487 samples, so the shares stay. A
front end of 1 GiB has almost no cache outside its heap, and was not measured.
