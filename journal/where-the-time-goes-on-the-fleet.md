# Where the time goes on the fleet

[The questions](load-on-many-machines.md#the-questions-for-040) were the fleet's sustained rate, the rate of pushes into one repository, and the busy repository at full size.
**No rate of the mix kept every limit, and pushes into one repository collapse under overload.** Every figure is from one run, on virtual machines with TLS on every hop.
The hypervisors withheld 2% to 28% of a role's time on average, and half of single machines'. The network's tunnels run on the machines' own cores.
The limits are counted as [before](where-the-time-goes-0.3.0.md). Latencies are p50/p99 in ms, and a clone's is to its first byte. No acknowledged push was lost.

## The mix

190 front ends and 60 storage nodes of 2 cores, one of those down; 6 drivers; 40,000 repositories. First c01f6117 with the present rule of affinity, and then release 0.3.0 on the same machines.
During the first, four machines lacked links to some others. No answer was wrong. The agents took 10% of the front ends' cores at 10x and 24% at 30x, and were reported as a limit.

```
load set-up|driver|agent|observe --workload fleet --drivers 6 --agents 190 --pause-seconds 4 --phases warm-up:90:6,10x:70:10,30x:70:30,50x:40:50
```

| | 10x: 0.3.0 | 10x: now | 30x: 0.3.0 | 30x: now | 50x: now |
| --- | --- | --- | --- | --- | --- |
| Server CPU per unit, s (goal at 10x: 3.5) | 12.1 | 8.2 | 7.7 | 6.3 | 5.6 |
| The same over the limit | 4.9 | 3.0 | 3.1 | 2.4 | 1.8 |
| Poll (p99 limit 100) | 52/188 | 26/115 | 106/428 | 54/274 | 1,390/13,100 |
| Fetch (500) | 136/424 | 70/322 | 261/821 | 193/991 | 3,760/20,300 |
| Push (500) | 224/609 | 108/466 | 426/1,160 | 297/1,200 | 7,450/44,400 |
| Depth-1 clone (1,000) | 276/1,090 | 153/861 | 482/22,300 | 365/25,100 | 4,510/71,600 |
| Full clone (1,000) | 170/491 | 133/558 | 310/947 | 276/3,620 | 4,490/89,500 |
| Full clone, MB/s at p10 (100), p50 | 54, 133 | 79, 201 | 12, 33 | 16, 63 | 17, 39 |
| Failed or dropped | 0 | 0 | 0 | 0 | 24,147 |
| Storage calls; MB read, per request | 29; 4.2 | 9; 4.3 | 22; 2.0 | 11; 2.4 | 20; 2.1 |
| Second of the last answer: half of the front ends, 90%, the last | 70, 75, 166 | 70, 73, 201 | 87, 111, 187 | 93, 174, 302 | 76, 114, 228 |
| Front ends' cores, %: computing, JIT, GC, kernel, agent and tunnel, idle | 12, 4, 1, 4, 21, 54 | 9, 2, 1, 3, 21, 62 | 26, 6, 4, 9, 36, 16 | 22, 4, 2, 8, 40, 20 | 24, 4, 3, 9, 43, 12 |

The last answers of a phase overlap the next one. Only the newer build's 30x was followed by a 50x, which lengthened its tails.
An earlier run of 0.3.0, with other machines and lighter clients, took 8.0 s per unit at 10x, so compare only within this table.

- At 30x the front ends' machines are saturated, and the servers get under half of them. Of 1,950 requests, 942 waited for a CPU permit and 282 for a core.
- The last ones were on a few slow machines, which get their equal share of clones: one had 21% of the slowest depth-1 clones. Nothing moves a queued clone.
- Streaming packs is 57% of a front end's CPU. Of all its CPU, SHA-1 is 17%, TLS 13%, sockets 13%, JIT 6% and GC 5%.
- The bytes read from storage did not fall, so the new admission to the cache shows no gain here.

**Small requests alone**, `--no-clones` at 24x (2,040 a second), kept their limits: poll 22/82, fetch 58/205, push 87/233. They took **1.5 s per unit**, for a goal of 0.35 and a limit of 0.024.
That is 6.3 storage calls per request, against 3.3 on [40 front ends](affinity.md). The machines were 84% idle, and the figure includes their idle work and the scraping of metrics,
which were not measured apart. Clones of the run before were still ending on a few front ends.

## Polls of one moving repository

The same fleet, with `--workload busy --objects 100000 --refs 200000 --writers 2000 --fetches 0 --pushes 0 --keep-alive`. None was stale or refused.

| Offered per second | 5,000 | 20,000 | 50,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Latency | 14/67 | 40/125 | 53/246 | 179/583; the drivers dropped 15% |
| Storage calls per poll | 1.06 | 0.46 | 0.19 | 0.11 |

Shared reads hold the leader at about 9,500 reads a second, which is what its 2 cores give. From there on, a poll waits for the read in flight and then for its own.

## Pushes into one repository

| Cluster and load | Per second | Latency | Server CPU each, ms | Storage calls each |
| --- | --- | --- | --- | --- |
| 24 front ends and 8 storage nodes of 4 cores, 87762dd2, `--keep-alive`: 1,024 writers | 4,600 | 198/644 | 8.3 | 3.1 |
| 3,072 writers; 0.3% refused | 7,750 | 342/1,180 | 5.5 | 1.5 |
| 6,144 writers | **2,480** | 1,630/10,300 | 10.5 | 4.7 |
| The fleet, `--fetches 0 --polls 0`: 300 offered | 304 | 81/328 | 65 | 12 |
| 1,000 offered; 7 failed | 917 | 168/7,800 | 50 | 18 |
| 3,000 offered | **37** | | | 624 |
| The fleet again with ee434bf3: 300; 1,000; 3,000 offered | 302; **333**; **2** | 148/2,800 at 300 | | 13; 47; 12,400 |

The first two rows shared the drivers with the generation of a history, and the third shared the cluster with an import. The last had new JVMs, and shared its machines with another cluster's set-up.
So it does not show a regression, but it shows that the changes to ref merges in 3b4d9fd4 did not end the collapse.

With 3,072 writers, the front ends were 45% idle, and 2,570 of 2,640 requests waited for a batch or for storage. In each collapse on the fleet, one storage node was saturated, presumably the pool's leader,
and all else was three quarters idle. The leader was not profiled. Three things add to its load once it is slow:

1. Requests time out and are sent again, hundreds of times per push that succeeds.
2. Front ends [stop forwarding](affinity.md#on-the-fleet), so batches shrink and 190 of them follow the pool.
3. Maintenance tasks pile up: 2 at 300 pushes a second, 37 at 1,000 and 371 at 3,000.

## The busy repository

The cluster of 128 cores, with 8 million objects and 2 million refs, for 4 minutes in all. The set-up took 12 minutes.

| Load | Requests per second | Failed | Server CPU each, ms; over the limit | Poll | Fetch | Push | Front ends idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 4,140 | 2 | 6.4; 8.5 | 39/444 | 80/840 | 100/795 | 53% |
| 1 | 8,170 | 1.4% | 6.4; 8.5 | 88/1,480 | 186/2,590 | 231/1,480 | 25% |

At load 1, one front end had about 60% of the slowest 1% of the polls and fetches. Re-encoding entries and cache lookups were 13% of the front ends' CPU each, and comparing trees 10%. These overlap.

**Some fetches had objects that the client already had**, such as 9 for 4, and so failed the check. At least 9 of 380,000 did. The lookup of haves trusted one replica's "absent", which fits
clients that were only a few commits behind. 3b4d9fd4 asks a quorum, and has a test with a lagging replica. This run has not been repeated.

## Next steps

1. Stop the collapse: bound each front end's calls to a saturated leader, keep forwarding when storage is the slow part, and let one front end per zone follow a pool for maintenance.
2. Take reads off a busy pool's leader. A follower can serve the cells once the leader has named an index.
3. Measure an idle fleet, and find the small requests' other 3 storage calls.
4. Let a saturated front end pass a queued clone on, or shed it early.
5. Use lighter agents, or machines with 4 cores, so that the clients are no limit at 30x.
