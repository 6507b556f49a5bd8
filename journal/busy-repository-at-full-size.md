# The busy repository at full size

Does [the busy repository](../docs/load-tests.md#workloads) keep its limits on 128 server cores, and does its cost stay level? It had 8 million objects and 2 million refs, on 23 front ends and 9 storage nodes of 4 cores,
all virtual machines, with TLS and the default retention, at f30f78bd. The runs followed each other on one cluster.

```
load --workload busy --drivers 5 --agents 23 --keep-alive --phases warm-up:15:0.5,first:300:1,second:400:1,third:400:1,fourth:400:1,last:300:1
```

**It kept every limit for 3 minutes, but not for the following 30.** No answer was wrong, and no acknowledged push was lost. No fetch had too many objects, which [an earlier run](where-the-time-goes-on-the-fleet.md#the-busy-repository) had seen.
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

## A wrong set-up

Without agents, 15 clones a second sent 600 MB/s into each driver. Those links were saturated, clones ran at 9 MB/s, and polls took 1,140 ms at p99. Half of the load kept every limit even so. The earlier run's misses may have had the same cause.

## Next steps

1. Load the tip index for a walk only once it meets many trees whose children are not cached, or on a cold front end.
2. Derive a root tree's closure from a cached one and their difference. That needs a count per object, since one blob can be at two paths.
3. Find the source of the index reads.
