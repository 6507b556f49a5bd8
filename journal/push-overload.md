# Pushes into one repository through many front ends

## The question

On [the fleet](where-the-time-goes-on-the-fleet.md#pushes-into-one-repository), 3,000 pushes a second offered gave 37, and the saturated node was not profiled. What does it do, and which
side starts the collapse? One machine holds about a dozen front ends. The cluster had 96 front ends and 9 storage nodes of 2 cores, and 2 drivers, all virtual machines, with TLS.

```
load --workload busy --objects 100000 --refs 200000 --writers 2000 --fetches 0 --polls 0 --phases warm-up:40:1.5,1000:30:3.33,3000:45:10
```

## The cause

With 86787ad0, the pool's three Raft nodes spent 33% of their CPU on finding the cells that are newer than a reader's version, and 17% on encoding them. They got 950,000 reads and 155,000 writes for 34,000 pushes.

| Finding | Change |
| --- | --- |
| Every front end served the advertisement before a push, so each read every change of the pool, and a late read was a large one. | That advertisement [is forwarded](affinity.md#slow-storage) too. The table's client [bounds and merges reads](metadata-overload.md), and [followers serve them](follower-reads.md). |
| Senders gave up a peer 5,763 times for a slow push, and a pool that needed a quarter of its zone was not forwarded at all. The mean batch had 3 pushes. | Forwarding stays on when most peers are slow, and up to half of the zone. Commits [are paced](group-commit.md). |
| Once the series of overlay merges lapsed, every front end merged the same large overlay. That was 4% of their CPU. | Such a merge takes a lease. |
| The leader found itself slow, and passed its load on, three times. | Load alone no longer counts as slowness. |

## Result

One run each, on different machines. The changes were measured together. Latencies are p50/p99 in ms, of pushes that advance a branch.

| Offered per second | 86787ad0: served | Latency | 331c89a6: served | Latency |
| --- | --- | --- | --- | --- |
| 450, with new JVMs | 450 | 324/2,340 | 451 | 199/1,820 |
| 1,000 | 397; 2,552 failed | 8,160/28,900 | 990 | 365/1,110 |
| 3,000 | 0.07; 16,584 failed | 12,300/58,500 | 1,740; none failed | 3,350/6,800 |

The drivers dropped the other arrivals at their limit of requests in flight. The second run's drivers lost 10% to 31% of their time to the hypervisor. No acknowledged push was lost.

**The collapse is gone, but 3,000 did not hold.** The three nodes of the pool's index tablet were saturated, which [the split for load](index-load.md#sustained-pushes) addresses. The pool also needed over half of each zone, so forwarding had ended
and the mean batch had only 5.6 pushes. The servers refused nothing, although pushes took seconds.

## On 128 cores

23 front ends and 9 storage nodes of 4 cores, 5 drivers, f30f78bd, `--workload writers --keep-alive`, one run. 87762dd had 24 and 8, on other machines.

| Writers | 87762dd | Now | Latency | Server CPU per push, ms; limit 0.33 | Idle: front ends, storage | Last answer: half of the front ends, 90%, the last; phase, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,536, with new JVMs | 5,480 | 7,910 | 156/886 | 5.2 | 47%, 47% | 40.1, 40.3, 40.3; 40 |
| 3,072 | 7,750 | 10,400 | 234/1,640 | 4.4 | 44%, 34% | 50.2, 50.3, 50.5; 50 |
| 6,144; 1.1% refused | 2,480 | 12,100 | 390/1,880 | 4.2 | 36%, 35% | 30.5, 30.7, 30.9; 30 |

**15,000 at a p99 of 500 ms is missed.** The requests mostly waited: with 3,072 writers, 28 threads ran, 34 waited for a core, and 2,710 for a batch or for storage. Pacing alone spaces a front end's commits by about 100 ms. The leader's node was
80% busy. The front ends' machines gave 13% to the network's tunnels, and 9% to the hypervisor. 85% to 100% of the slowest 1% were on one front end, from which the hypervisor withheld half of the time.

## Next steps

- A shorter interval in `CommitPacer`, the end of forwarding and refusals are [taken up separately](pushes-that-wait-for-reads.md).
- A client's load balancer must avoid a starved front end. Nothing in the product moves its pushes once forwarding has ended.
