# Where the time goes on the fleet, with follower reads

Did the end of [the collapse](push-overload.md), follower reads and [the new order of streams](stream-scheduling.md) change what the fleet sustains, and does it stay fast beside slow nodes? Only the fleet has 190 mostly cold front ends.
It had 60 storage nodes, one of those down, all with 2 cores, and 6 drivers, at d149bab2. The machines differ from those of [the previous runs](where-the-time-goes-on-the-fleet.md), whose method applies.

**10 times the customer's rate kept every limit for 45 s on warm JVMs, but not on new ones. 20 and 30 times missed most limits.** No request of the mix failed, and no answer was wrong. Each figure is from one run.
Latencies are p50/p99 in ms, and a clone's is to its first byte.

## The mix

```
load --workload fleet --drivers 6 --agents 190 --pause-seconds 4 --phases warm-up:70:6,10x:70:10,20x:50:20,30x:60:30
```

| | 10x | 10x, 12 minutes later | 20x | 30x | 30x at c01f6117 |
| --- | --- | --- | --- | --- | --- |
| Server CPU per unit, s (goal at 10x: 3.5) | 8.3 | 7.0 | 6.6 | 5.8 | 6.3 |
| The same over the limit | 2.6 | | 2.1 | 1.8 | 2.4 |
| Poll (p99 limit 100) | 32/143 | 21/82 | 39/175 | 52/242 | 54/274 |
| Fetch (500) | 77/332 | 48/220 | 109/471 | 170/767 | 193/991 |
| Push (500) | 133/583 | 84/375 | 207/833 | 351/1,430 | 297/1,200 |
| Depth-1 clone (1,000) | 143/792 | 129/694 | 185/959 | 261/1,760 | 365/25,100 |
| Full clone (1,000) | 137/656 | 117/509 | 176/1,580 | 222/2,590 | 276/3,620 |
| Full clone, MB/s at p10 (100), p50 | 78, 185 | 128, 277 | 67, 157 | 42, 96 | 16, 63 |
| Storage calls; MB read, per request | 7.2; 4.4 | | 6.5; 3.0 | 6.6; 2.5 | 11; 2.4 |
| Second of the last answer: half of the front ends, 90%, the last | 70, 73, 88 | | 50, 59, 131 | 65, 85, 131 | 93, 174, 302 |
| Front ends' cores, %: computing, JIT, GC, kernel, agent and tunnel, idle, stolen | 9, 2, 0, 4, 19, 63, 3 | | 16, 2, 1, 6, 29, 43, 5 | 22, 2, 1, 8, 38, 24, 6 | 22, 4, 2, 8, 40, 20 |

- The CPU per unit at 10x did not fall. The hardware's limit that the report counts, 3.2 s, is itself near the goal on these machines.
- At 30x, 321 of 1,200 requests waited for a core, and 257 for a CPU permit. The agents took 21% of the front ends' cores, and the network's tunnels about 17%.
- Of six front ends' CPU at 30x, TLS was 14%, sockets 13%, SHA-1 10%, JIT 6% and GC 4%. Checkpoints spared 61% of the bytes their hashing.
- At 10x, 45% of the slowest polls were on one front end, from which the hypervisor withheld 63% of the time. Nothing moves requests off such a machine.

**Small requests alone** at 24x took **1.2 s per unit** (goal 0.35; 1.5 before), with 3.9 storage calls per request. Polls took 22/127, fetches 47/255 and pushes 85/404, so the polls missed their limit.
The machines were 84% idle. [On one machine](small-request-cpu.md), half of such a front end's time is in the kernel and native code.

## Three slow storage nodes

At 10x, two nodes got 100 ms of delay, and a third 20 disk operations a second. The second column above is the healthy phase just before. No request failed.

| p99, from about 3 s after the fault, for 50 s | Poll | Fetch | Push | Depth-1 clone | Full clone |
| --- | --- | --- | --- | --- | --- |
| ms; over the healthy one (goal 2) | 111; 1.4 | 274; 1.2 | 530; 1.4 | 551; 0.8 | 700; 1.4 |

The nodes were arbitrary, and not chosen to lead the largest pool. Packet loss to a zone, and the loss of one of three distant zones, were not run.

## One repository

`--workload busy --objects 100000 --refs 200000 --writers 5000 --fetches 0`, and for the polls `--keep-alive`.

| Offered per second | Served | Latency | Storage calls each | At c01f6117 |
| --- | --- | --- | --- | --- |
| 1,000 pushes | 996 | 185/434 | 8.1 | 168/7,800, with failures |
| 3,000 pushes | **2,200**; 120 refused, the rest dropped by the drivers | 6,090/15,200 | 6.6 | 37 served |
| 50,000 polls | 49,900 | 22/92 | 0.46 | 53/246 |
| 100,000 polls | **90,700**; the rest dropped by the drivers | 148/703 | 0.31 | 179/583, with 15% dropped |

At 3,000 pushes, 19,300 requests waited while the front ends were 67% idle. The busiest storage node, at 83%, had a part of the pool's index, of which [only five nodes read rows](pushes-that-wait-for-reads.md) during that phase.
It was not profiled. Front ends read 220 kB of chunks per push, and 146 maintenance tasks ran at once. Pushes that wait for reads are not refused.
At 100,000 polls the drivers were a limit, and the busiest storage node was at 61%. The front ends were 68% idle, and held 1,330 requests, which is 15 ms of a poll's mean of 175.

The final check of the polls reported one branch too many. Its ref log shows a push of the previous run, which was still draining when this run listed the refs to reset them.

## Next steps

1. Refuse a push once its reads have waited a second, so that an overload has a bounded queue.
2. Keep hot index tablets off the nodes of a busy Raft group, and profile those at 3,000 pushes a second.
3. Warm the fleet for 10 minutes before measuring, and run the polls with 8 drivers.
