# Where the time goes in release 0.4.0

What does the release sustain on the fleet, does it shed an overload of pushes there, and how does it fare with packet loss and distant zones? Only the fleet has 190 mostly cold front ends.
It had 60 storage nodes, one of those down, all with 2 cores, and 6 drivers, at d44eecab. [The first run](where-the-time-goes-on-the-fleet.md) has the method, and how the hardware's limit is counted. The machines differ from earlier runs'.

**No rate of the mix kept every limit.** At 10 times the customer's rate, warm front ends missed only the polls' p99, with 115 ms. No answer was wrong, and the final checks found every acknowledged push.
Each figure is from one run. Latencies are p50/p99 in ms, and a clone's is to its first byte.

## The mix

```
load --workload fleet --drivers 6 --agents 190 --pause-seconds 3 --phases warm-up:45:6,10x:60:10,20x:35:20,30x:45:30,recovery:50:3,healthy:45:10,...
```

| | 10x, a minute after the first clones | 10x, 3 minutes later | 20x | 30x |
| --- | --- | --- | --- | --- |
| Seconds of the phase; the least that all 498 cores would need | 60; 3.0 | 45; 2.2 | 35; 3.4 | 45; 6.6 |
| Server CPU per unit, s (goal at 10x: 3.5; limit 2.9) | 9.3 | 6.8 | 7.1 | 6.1 |
| Poll (p99 limit 100) | 35/195 | 28/115 | 63/264 | 69/279 |
| Fetch (500) | 91/396 | 61/219 | 181/759 | 218/781 |
| Push (500) | 160/695 | 106/372 | 334/1,300 | 423/1,280 |
| Depth-1 clone (1,000) | 192/1,220 | 138/630 | 333/1,290 | 356/1,720 |
| Full clone (1,000) | 180/1,410 | 114/534 | 277/1,920 | 312/2,610 |
| Full clone, MB/s at p10 (100), p50 | 64, 119 | 111, 245 | 52, 92 | 41, 80 |
| Refused | 9 of 56,500 | 0 | 0 | 0 |
| Storage calls; MB read, per request | 8.8; 7.3 | 7.0; 3.1 | 7.5; 4.7 | 6.6; 3.5 |
| Second of the last answer: half of the front ends, 90%, the last | 60, 68, 113 | 45, 48, 74 | 39, 59, 131 | 52, 70, 164 |
| Front ends' cores, %: computing, JIT, GC, kernel, agent and tunnel, disk, idle, stolen | 10, 1, 1, 4, 22, 0, 56, 6 | 8, 0, 1, 3, 17, 0, 67, 5 | 16, 2, 1, 7, 31, 0, 35, 9 | 22, 2, 1, 9, 39, 0, 18, 9 |
| Storage nodes' cores, %: computing, kernel, tunnel, disk, idle, stolen | 6, 6, 22, 1, 54, 12 | 4, 3, 15, 0, 69, 9 | 7, 8, 27, 1, 43, 14 | 8, 9, 29, 1, 41, 12 |
| In the front ends: threads that ran, that waited for a core; requests that waited for a CPU permit, for storage or the client | 55, 109; 14, 265 | 43, 49; 8, 219 | 88, 214; 73, 454 | 118, 366; 298, 609 |

- **At 30x the machines are busy, and more with the test than with the product.** The cloning clients and the network's tunnels took 39% of the front ends' cores, and the front ends 34%.
  Of six front ends' CPU, TLS was 17%, sockets 16%, SHA-1 9%, JIT 6% and GC 3%.
- **The last ones were on slow machines.** In the first column, the hypervisor withheld 63% of one front end's time. It had 35% of the slowest polls, and answers that took 38 s.
  The nine refusals were timeouts of metadata reads; the report does not say on which front end. In the other columns, the last was always one front end that lost 19% to 25% of its time. It had 23% of the slowest polls at 10x.
- **New front ends cost more because their caches are empty.** They read 7.3 MB per request instead of 3.1, while the JIT took 1% of the cores. I had blamed compilation, so [the better warm-up](first-requests.md) aimed at the smaller cause.
- [The previous run](where-the-time-goes-with-follower-reads.md#the-mix) kept every limit at 10x, after 12 minutes of load. It lost 3% of the front ends' time to the hypervisor, and this one 5% to 9%. One run of each cannot tell whether the build matters too.

The final check of the pushes below was still running during the mix's warm-up. I did not record when it ended, so it may have slowed the first column.

## Packet loss and distant zones

The same run went on at 10x. First, 2% of the packets between one zone and the others were lost, each way. Then the three zones were 25 ms apart, without loss. Then that zone's storage nodes were cut off from all servers.

| | Healthy | Loss, from 9 s after its start | Over the healthy p99 (goal 2) | Distant zones | One of them lost |
| --- | --- | --- | --- | --- | --- |
| Poll | 28/115 | 25/136 | 1.2 | 70/168 | 75/319 |
| Fetch | 61/219 | 55/236 | 1.1 | 145/295 | 161/504 |
| Push | 106/372 | 94/369 | 1.0 | 252/480 | 292/707 |
| Depth-1 clone | 138/630 | 120/701 | 1.1 | 219/706 | 270/1,160 |
| Full clone | 114/534 | 100/414 | 0.8 | 189/434 | 219/720 |
| Failed requests | 0 of 42,400 | 0 of 37,600 | | 0 of 28,300 | 0 of 42,400 |

**Both goals are met**, and no request failed at the onset of a fault either. The partition took effect 13 to 20 s into the last phase of 45 s. The lost zone's front ends stayed up, since the drivers have no load balancer.
Packets have up to 60,000 bytes here, so a request meets fewer losses than on an ordinary network.

## Pushes into one repository

```
load --workload busy --objects 100000 --refs 200000 --writers 5000 --fetches 0 --polls 0 --phases warm-up:20:1.67,1500:80:5,3000:35:10
```

| Offered per second | Served | Latency | Server CPU per push | Requests in the front ends | Idle: front ends, storage |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 1,500 | 327/1,100 | 35 ms | 1,110 | 73%, 68% |
| 3,000 | **2,100**; about 2,000 refused, and 10,000 dropped by the drivers | 5,700/22,200 | 40 ms | 23,500 | 66%, 71% |

**3,000 is missed, and [the new refusals](pushes-that-wait-for-reads.md) do not bound the wait here.** A push waited 3.3 s on average for its advertisement, which they do not cover, and then 3.8 s.

All storage nodes were profiled for 20 s. The index had split and moved by then, and the pool's three Raft replicas were the busiest nodes, with 1.3 to 1.5 cores of their 2 in the process.
`Partition.findNewer`, which finds the cells that are newer than a reader's version, took 29% to 49% of that, on the group's one thread. Encoding those cells took up to 13%. The next node, at 1.2 cores, served the index.

So the limit is again [the number of front ends that follow the pool](push-overload.md#the-cause), times its rate of changes. Senders counted a peer as slow over 27,000 times, and the mean batch of the whole run had only 5.5 pushes.
Keeping pushes on half of a large zone (24917b34) was not enough.

## Next steps

1. Keep the encoded changes of a partition's recent versions, so that 190 readers share one search and one encoding.
2. Forward a pool's pushes to a fixed, small number of front ends, and refuse at the advertisement once those are late.
3. Run the clients on machines of their own with faster links, and behind a load balancer that counts requests in flight. Until then, the fleet shows the limits of the test as much as the product's.
4. Twice, a background compaction ended with "cannot write to its scratch directory", at the time when others were cancelled. It may be an interrupted write with the wrong message.
