# The busy repository at full size

Does [the busy repository](../docs/load-tests.md#workloads) keep its limits on 128 server cores, and does its cost stay level? It had 8 million objects and 2 million refs, on 23 front ends and 9 storage nodes of 4 cores,
all virtual machines, with TLS and the default retention, at f30f78bd. The runs followed each other on one cluster.

```
load --workload busy --drivers 5 --agents 23 --keep-alive --phases warm-up:15:0.5,first:300:1,second:400:1,third:400:1,fourth:400:1,last:300:1
```

**With [the fixes](#after-the-fixes), its cost stays level, and it kept every limit for 25 of 30 minutes.** Before them, it kept the limits for 3 minutes, but not for the following 30. No answer was wrong, and no acknowledged push was lost. No fetch had too many objects, which [an earlier run](where-the-time-goes-on-the-fleet.md#the-busy-repository) had seen.
Latencies are p50/p99 in ms, at 8,300 requests a second.

| | First run, seconds 90 to 180 | Long run: minutes 0 to 5 | 5 to 12 | 12 to 18 | 18 to 25 | 25 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Server CPU per request, ms | 3.8 | 4.2 | 4.9 | 5.4 | 5.7 | 5.6 |
| Poll (limit 100) | 13/48 | 17/219 | 22/321 | 29/300 | 22/278 | 25/222 |
| Incremental fetch (500) | 28/102 | 37/450 | 48/751 | 66/679 | 49/660 | 56/494 |
| Push (1,000) | 87/209 | 107/515 | 124/680 | 157/734 | 132/845 | 149/598 |
| Depth-1 clone, first byte (1,000) | 88/266 | 145/1,660 | 378/3,360 | 628/4,660 | 599/4,580 | 609/3,330 |
| Refused | 0 | 0 | 0 | 0.3% | 1.1% | 0 |
| Storage calls per request | 1.0 | 1.2 | 1.6 | 2.0 | 2.3 | 2.0 |
| Front ends' cores, %: computing, GC, idle, stolen | 22, 2, 56, 2 | 23, 3, 49, 6 | 26, 4, 43, 7 | 29, 5, 40, 7 | 29, 5, 39, 6 | 29, 5, 38, 7 |
| Last answer after the phase, s: half of the front ends, 90%, the last | 0.1, 0.3, 0.6 | 0.2, 0.8, 4.8 | 0.2, 3.0, 3.7 | 0.2, 1.2, 6.6 | 0.1, 2.0, 10.3 | 0.1, 0.6, 0.7 |

The last 5 minutes cost 1.33 times the first, for a goal of 1.25. The hardware's limit is 0.59 ms per request. In each phase of the long run, the hypervisor withheld 24% to 35% of some front end's time.
That may explain the tails of the first 5 minutes, but not the growth.

## What grows

Two profiles of 50 s, of all front ends, in thousands of samples:

| | First run | Minute 27 |
| --- | --- | --- |
| All | 68 | 102 |
| `TreeWalker.getClosure`, the whole tree of a depth-1 clone | 1.2 | 13.2 |
| Of that, mostly, building the `LocalIndexTable`s of `TipIndex` | 0.7 | 9.1 |
| The collector | 5.1 | 12.7 |
| Comparing trees for depth-1 updates | 3.2 | 6.2 |

The default branch moves 5 times a second, so nearly every depth-1 clone has a new root tree, and walks it whole. Each walk first loads the tip index. Building its tables again and again suggests that they no longer stay in the cache, or that their segments are
replaced too often. I did not determine which. The front ends also read 100 million index keys in the 30 minutes, against at most 6 million in all earlier runs.

## The cause

`TipIndex.load` limited the bytes that one call reads, and cached tables did not count. So each walk added the tables of further segments, until it used those of all. Most had no tip tree, and held
the objects of the writers' branches. With the dead tables of compacted segments, they took over half of the cache of derived values. They evicted each other, headers, the trees' cached children and the cached index keys.
A walk then built tables again and read its trees again, and walks, comparisons and negotiations looked up again the IDs that had left the cache.

I reproduced that at a quarter of the size: 2 million objects, and front ends whose cache of derived values was patched to a quarter, 27 MB. Each variant ran on its own front end of one cluster, with temporary counters.
The machine was overloaded, so only counts are compared.

```
load local --workload busy --objects 2000000 --refs 100000 --writers 1000 --pushes 100 --fetches 200 --default-branch-pushes 10 --polls 10 --keep-alive --no-tls --frontends 2
```

### A limit on the tables of recent segments

Once a process has the table of the oldest segment, it covers the newer segments without a tip tree only up to 1/256 of the heap's cache, the newest first (1b2386ee). One run:

| Per front end | Before: minutes 1 to 3 | 3 to 13 | After: 1 to 3 | 3 to 13 |
| --- | --- | --- | --- | --- |
| Rows of tables built per second | 20,800 | 29,000 | 4,500 | 3,900 |
| Trees read per walk, of 1,254 | 54 | 492 | 39 | 32 |
| Index keys per second: walks, comparisons, negotiations | 5, 72, 27 | 34, 152, 114 | 17, 37, 22 | 5, 31, 19 |
| The same, bases of pushes | 452 | 538 | 389 | 397 |
| Headers parsed, MB per second | 0.96 | 1.23 | 0.91 | 0.75 |

The old counts grow and the new ones do not. The old front end read far fewer index keys than the 2,600 a second of the full size, so this explains their growth, but may not explain all of them.

A cold process loads what it did before. `ColdRequestBenchmark` gave the same round trips at p50, p90 and the maximum for each request of jgit and django, with new stores and with 16 that keep their caches.

### What did not help

Three runs of 1.5 to 3 measured minutes, with 3 front ends, 150 pushes a second and 5 to the default branch. Compare rows within one run.

| Run | Variant | Rows built per second | Headers, MB per second | Trees read per walk |
| --- | --- | --- | --- | --- |
| 1 | No limit | 57,600 | 2.3 | 50 |
| 1 | A limit of 1/64 | 51,900 | 3.2 | 47 |
| 1 | A limit of about 1/300 | 5,300 | 0.8 | 36 |
| 2 | 1/64, and a compaction's inputs leave the cache at once | 52,300 | 2.8 | 35 |
| 2 | 1/256, the same | 12,200 | 1.7 | 38 |
| 2 | 1/256, and they leave 2 s later | 7,500 | 1.0 | 45 |
| 3 | **1/256** | 6,400 | 1.0 | 29 |
| 3 | 1/256, and they leave 5 s later | 6,000 | 0.9 | 32 |
| 3 | 1/256, and LRU in place of Caffeine's policy | 11,000 | 1.4 | 265 |

- I expected 1/64 to suffice, since those tables take a twelfth of the cache. Probably Caffeine does not admit them: a new table that exceeds its window must be more frequent than what it replaces. I did not confirm that.
- Most cached headers and tables are of replaced segments, so I expected a gain from removing them. At once, that is worse, probably because requests in flight still need them. Later, it gains little, and needs a timer.
- I also guessed that those dead entries defeat admission by frequency, and that LRU would do better. It loses the trees' children between two walks. That variant trimmed the cache in steps of a tenth.

### The bases of a large pack

`CrossChunkBases.findAmong` had 1,100 of the 102,000 samples. It united the bases of all segments before it intersected them with the pack, so each segment cost a pass over the oldest one's bases.
It now intersects first (5a4e2e22). CPU ms on random bitmaps, with 300,000 bases of 8 million objects in the oldest segment, in three alternating rounds:

| Segments | Pack of 2,000 objects | 83,000 | All |
| --- | --- | --- | --- |
| 1: before; after | 0.1 to 0.5; 0.05 | 1.2 to 1.6; 1.3 to 1.5 | 0.1 to 0.5; 0.6 to 1.0 |
| 40: before; after | 25 to 28; 0.9 | 27 to 32; 5 to 7 | 22 to 25; 20 to 27 |

## After the fixes

One run of cccba311, on other machines of the same sizes, after two minutes of warm-up. No answer was wrong, and the final check found every acknowledged push.

| Minutes | 0 to 5 | 5 to 12 | 12 to 18 | 18 to 25 | 25 to 30 |
| --- | --- | --- | --- | --- | --- |
| Server CPU per request, ms; limit 0.58 | 3.8 | 3.8 | 3.9 | 4.0 | 4.0 |
| Poll (limit 100) | 18/64 | 16/66 | 16/68 | 14/55 | 14/**167** |
| Incremental fetch (500) | 38/139 | 34/145 | 35/145 | 31/118 | 30/412 |
| Depth-1 update (500) | 44/179 | 40/189 | 40/187 | 36/162 | 36/**500** |
| Push (1,000) | 78/221 | 69/223 | 73/232 | 67/209 | 65/444 |
| Depth-1 clone, first byte (1,000) | 83/259 | 78/263 | 81/292 | 78/262 | 77/551 |
| Refused, of 2.5 to 3.3 million | 0 | 0 | 0 | 0 | 42 pushes |
| Storage calls per request | 0.87 | 0.97 | 1.03 | 1.17 | 1.13 |
| Front ends' cores, %: computing, GC, idle, stolen | 21, 2, 54, 4 | 21, 3, 54, 4 | 21, 3, 55, 3 | 21, 3, 55, 3 | 22, 3, 53, 4 |
| Last answer after the phase, s: half of the front ends, 90%, the last | 0.1, 0.1, 0.3 | 0.1, 0.2, 0.3 | 0.1, 0.2, 0.4 | 0.0, 0.2, 0.2 | 0.0, 0.1, 2.4 |

The last 5 minutes cost 1.06 times the first. The front ends read 12 million index keys instead of 100 million.

**The last 5 minutes missed two limits.** 99% of their slowest polls, and 94% of their slowest depth-1 updates, were on one front end, from which the hypervisor withheld 24% of the time.
The clients choose front ends at random, so one slow machine of 23 sets the p99. A load balancer that counts requests in flight would avoid it; that was not run.

## Single reads that remain

`ObjectLoader` still has `readContent`, `readInfo`, `locate` and `getEntry` for one object. Walks, comparisons, `ObjectQueue` and the check of adopted objects call them after a batch has loaded the data.
Removing them needs a type for a loaded batch, which would change every caller and save none of their round trips. These callers can still read one object at a time:

| Caller | When |
| --- | --- |
| `HistoryReader.readTree` | A tree that no `HistoryWindow` has loaded |
| `DuplicateChecker` | A push resends stored objects. Several threads compare them. |
| `AdoptedObjectChecker.diffTrees` | An adopted tree has a defective entry |
| `NumberedHistory`, `RefEntry.createRecord` | The ID behind a stored tag, once per ref |
| `SpooledPack`, `QuarantinedPack` | A stored delta base that was not loaded ahead, or has left the cache |
| `DeltaRebaser` | A compaction follows the chain of a dead base |
| `IndexRebuild`, and the classes of `recovery` | Repairs, in which each read can fail by itself |

## A wrong set-up

Without agents, 15 clones a second sent 600 MB/s into each driver. Those links were saturated, clones ran at 9 MB/s, and polls took 1,140 ms at p99. Half of the load kept every limit even so. The earlier run's misses may have had the same cause.

## Next steps

1. A pool's tables of segments with a tip tree are still limited only per call. Many large pushes between two compactions could fill the cache with them.
2. `Graph.addSpans` decodes a span's bitmap on each use: 800 samples.
3. Derive a root tree's closure from a cached one and their difference. That needs a count per object, since one blob can be at two paths.
