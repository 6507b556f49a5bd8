# Where the time goes after the new read path

Release 0.3.0 (c043d8d) against a0493105, alternately, three runs each, on one idle machine with 32 AMD EPYC cores: 2 front ends, 3 storage nodes, TLS,
and a new cluster per workload. The client of both is a0493105's. No answer was wrong, and no acknowledged push was lost.

```sh
load="NEW/bin/packtable-bench load local --executable CHECKOUT/bin/packtable --plain-tokens --server-cpus 0-23 --client-cpus 24-31 --pause-seconds 1"
$load --workload writers --phases warm-up:14:64,peak:8:512
$load --workload fleet --objects 100000 --repositories 100 --phases warm-up:11:4,peak:10:6
$load --workload busy --objects 100000 --refs 20000 --writers 100 --phases warm-up:12:0.05,peak:10:0.1
```

**This is not the full size, and not the steady state.** The JIT compiler still used 19% to 37% of the servers' CPU. The data fits in the caches and a round
trip is over loopback, so cold reads and large packs, which most of the changes address, are not measured. The figures do not compare with [those of 16 machines](where-the-time-goes-0.3.0.md).

## Regressions

- **512 writers: 317 to 826 pushes were refused as overloaded in 8 s, and none by 0.3.0.** The median rate fell by 22% (the ranges overlap), and p99 rose in every run.
  The load shedding is new, and is the probable cause of the refusals. The servers use only 20 of their 24 cores in both versions.
- **Busy repository: every kind of read has a higher p50 in every run**: polls by 24%, fetches by 27%, depth-1 clones by 32%, depth-1 updates by 39% and single blobs by 46% (medians). The cause was not profiled.
- Fleet: the median CPU per request rose by 19% (the ranges overlap), and p99 of polls, fetches and pushes rose in every run.
- The JIT compiler uses more CPU in all three workloads. Without it, the ranges of CPU per request overlap or touch in all three.

The gain is in the busy repository's pushes: the advertisement takes half as long, and p50 of a small push fell by 15%.

## Every run

Each cell has runs 1, 2 and 3 of the peak phase. Latencies are p50/p99 in ms, and a clone's is to its first byte. The fleet and the busy repository have fixed rates.

| | 0.3.0 | a0493105 |
| --- | --- | --- |
| **512 writers**: pushes/s | 1,210, 1,510, 1,600 | 1,320, 1,080, 1,180 |
| Failed | 0, 0, 0 | 317, 826, 387 |
| Server CPU per push, ms; without JIT | 16.0, 12.8, 12.1; 11.8, 10.1, 9.8 | 15.5, 18.5, 17.0; 11.2, 11.8, 11.2 |
| Cores: front ends; storage nodes | 14.6, 14.7, 14.8; 4.9, 4.6, 4.6 | 15.2, 15.2, 15.4; 5.3, 4.8, 4.6 |
| Push | 400/691, 325/561, 294/615 | 359/746, 401/971, 374/939 |
| Storage calls per push | 14.1, 14.3, 13.9 | 13.6, 14.2, 13.5 |
| Pushes/s of 64 writers (warm-up) | 469, 654, 717 | 601, 481, 553 |
| **Fleet**: requests/s, none failed | 565, 564, 565 | 565, 565, 564 |
| Server CPU per request, ms; without JIT | 9.06, 8.16, 8.54; 6.4, 5.8, 6.1 | 8.96, 10.2, 10.2; 5.9, 6.9, 6.7 |
| Cores: front ends; storage nodes | 3.8, 3.5, 3.7; 1.3, 1.1, 1.1 | 3.9, 4.4, 4.5; 1.1, 1.4, 1.3 |
| Full clone (17 to 21 MB) | 14.1/27.7, 12.9/30.9, 12.7/39.5 | 12.2/33.6, 15.7/49.2, 15.4/33.3 |
| Depth-1 clone | 11.4/27.4, 10.6/25.8, 10.9/25.5 | 11.4/27.5, 13.1/43.5, 13.6/39.2 |
| Push | 28/49, 24.7/40.3, 24.5/50.1 | 24.2/56.6, 29.6/71.7, 28.2/53.5 |
| Incremental fetch | 11.3/24.7, 10.4/24.6, 9.77/25 | 10.4/26.9, 12.7/38.2, 12.1/31 |
| Poll | 5.98/14.5, 5.52/14.3, 5.3/14.7 | 5.47/16, 6.7/21.9, 6.46/20.8 |
| **Busy**: requests/s, none failed | 835, 834, 834 | 835, 834, 834 |
| Server CPU per request, ms; without JIT | 7.95, 8.65, 8.47; 5.8, 6.0, 5.8 | 8.91, 8.58, 9.56; 5.7, 5.4, 6.2 |
| Cores: front ends; storage nodes | 5.4, 5.9, 5.8; 1.2, 1.4, 1.3 | 6.1, 5.9, 6.6; 1.3, 1.3, 1.4 |
| Poll | 5.37/17.1, 5.79/19.5, 5.5/17.8 | 6.81/17.6, 6.04/16.2, 7.12/17.7 |
| Incremental fetch | 11/30.3, 12/32, 11.1/29.4 | 14.1/34.9, 12.9/29.6, 15/31.4 |
| Depth-1 clone | 12.1/17.4, 11.6/20.1, 11.9/22.1 | 15.7/29, 17.7/29.9, 15.5/32 |
| Depth-1 update | 12.5/35.9, 13.8/37.7, 12.9/38.1 | 17.9/49.9, 16.2/49.2, 18.4/46.3 |
| Single blob | 6.73/22.2, 7.51/19.6, 6.55/22.7 | 9.8/24.8, 8.55/24.3, 10.7/28.7 |
| Small push | 40.3/77.6, 42.4/104, 42.3/84.7 | 37.6/82.3, 31.6/89, 35.8/77.9 |
| Its advertisement, mean ms | 16.5, 16.7, 19 | 8.7, 7.4, 8.2 |
| Branch creation | 37/67.1, 39/117, 44.7/79.5 | 32.4/123, 33.3/87, 37.6/107 |
| Force push | 38.7/57.5, 40.8/104, 41.4/71.9 | 38.8/85.6, 30.3/51.6, 38.2/72 |
| Branch deletion | 29.6/54.2, 30/55.3, 30.9/68 | 23.5/46.2, 22.5/38.7, 24.8/49.6 |
| Default-branch push | 37.5/56.6, 38.1/64.7, 39.9/65.7 | 35.6/55.4, 29.1/58.2, 32/60.4 |

All six runs of the writers reported the clients as a limit: their threads started 12 to 126 ms late at p99.

## What dominates in a0493105

Medians. The limits are counted as [before](where-the-time-goes-0.3.0.md), from costs that each run measured again, which varied up to twofold.

| | 512 writers | Fleet | Busy |
| --- | --- | --- | --- |
| Server CPU seconds; limit | 161; 3.1 | 58; 3.5 | 74; 2.1 |
| Last answer of the first and the last front end, s; phase | 8.08, 8.27; 8 | 10.01, 10.02; 10 | 10.01, 10.03; 10 |
| Front ends' cores: computing, JIT, GC, kernel | 7.8, 6.0, 0.4, 1.3 | 2.2, 1.5, 0.1, 0.6 | 3.0, 2.3, 0.1, 0.8 |
| Requests held: running, waiting for a core, for admission, for storage, a lock or the client | 9, 10, 160, 261 | 2.8, 2.1, 0, 1.8 | 3.8, 3.2, 0, 0.3 |
| Disk busy | 67% | 20% | 17% |
| A push from its advertisement to its status, mean ms: all, slowest 1% | 343, 910 | 24, 57 | 27, 58 |

The writers mostly wait, for 14 storage calls per push and for admission, and the slowest pushes lose their time there too. The other two workloads leave most cores idle.

Next: stop shedding pushes that the cluster can serve, cut a push's storage calls, profile the busy repository's cached reads, and repeat this with a warm-up of a minute or more and at full size.
