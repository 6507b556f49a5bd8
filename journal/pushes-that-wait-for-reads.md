# Pushes that wait for reads

## Problem

On [the fleet](where-the-time-goes-with-follower-reads.md#one-repository), 3,000 pushes a second offered into one repository gave 2,200, after up to 25 s. Only 120 were refused. The raw metrics of that run show why:

| Finding | Figures |
| --- | --- |
| No existing limit applied. | A front end committed about once a second, with 10 pushes, so few batches were full. Of 19,400 requests, 25 were queued for a slot, since one that waits for storage gives up its own. |
| Three nodes were saturated by the pool's index. | They read 60,000 to 68,000 rows a second each. Only two others read any, so the index had hardly spread during those 45 s. At 1,000 pushes a second it had 27,000, just below the rate at which a tablet splits. |
| Three other nodes were saturated by what they sent. | They sent 52 to 82 MB/s each, of which only 4 to 11 were content. The rest is presumably the pool's changes: about 0.4 kB per push for each front end that follows it. |
| Forwarding had partly ended. | All 189 front ends committed pushes. At 1,000 a second, 42 did. |

## Refusals

`PushBacklog` counts a pool's pushes that are waiting for storage. By Little's law, a new push takes over a second if more wait than have ended in the last second. That alone is no reason to refuse, since git does not retry.
Refusals start once the backlog is also half as large again as its peak up to the second interval in which pushes ended.

| Option | Decision |
| --- | --- |
| A timeout on a push's reads | Rejected on paper. It discards finished work, and fails long pushes and every push during a leader election. |
| Refuse while any push is older than 1 s | Rejected on paper. One slow upload or callback, even in a fork, would block the pool. |
| Refuse the advertisement, with 503 | Rejected on paper. It is cheaper, but the sender of a forwarded request would serve it itself, and so follow the pool too. |
| The limit, without the test for growth | Rejected on paper. Clients in a closed loop [return at once](load-shedding.md#closed-loops), and sustain the refusals. |

Six stores in one process shared in-memory tables, whose index served 130 reads a second from one queue. Each push made one such read, and 180 arrived a second. Latencies are p50/p99 in ms, from one run each.

| Seconds | b2a098fa | d44eecab | Served; refused per second by d44eecab |
| --- | --- | --- | --- |
| 0 to 10 | 2,060/3,900 | 1,090/1,940 | 139; 41 |
| 10 to 20 | 5,810/7,700 | 938/1,140 | 129; 49 |
| 30 to 40 | 13,500/15,500 | 939/1,030 | 128; 52 |

With 50 ms per storage call and enough capacity, 030c449f refused nothing, and both builds took 240/300. Its limit [collapsed on still more distant storage](push-limit-on-distant-storage.md), which my tests had missed.

**On a real cluster the bound was not shown.** Six front ends and three storage nodes got about 3.5 cores of a saturated machine, and 800 pushes a second. A small push took 8,200/15,800 and 7,790/12,400 before, and 3,570/12,100 in one run after.
The front ends were starved too, and hundreds of requests waited for admission, which precedes this limit. The new build also refused 29 of 3,800 pushes while its JVMs were cold, where the old one refused none.

The limit does not cover the advertisement, or the push's first read of its repository. On the fleet, the advertisement alone took 1.9 s.

## Forwarding

The wrong guess was that `PoolLoad`'s feedback ended forwarding. 1,000 pushes a second took 11 to 14 front ends of a zone of 63, so 3,000 need over half even at the same cost. Taking the followers' cost out of the
estimate would not have sufficed, and needs CPU accounting inside the store.

A zone of 32 or more now keeps forwarding pushes to half of its front ends. On the fleet that gives each 32 pushes a second, where the busiest took 45 with 70% of their cores. It halves what the Raft group must send.
Smaller zones are as before: on 128 cores, the pushes need all front ends. **This is computed, and was not measured.**

## Pacing: no gain

b52d51eb shortened `CommitPacer`'s interval from 5 to 2 ms per process, and 2733ec86 restores it. Both ran alternately on 32 idle cores, three times each:

```sh
bin/packtable-bench load local --workload writers --keep-alive --file-bytes 256 --frontends 16 --pause-seconds 1 \
  --cluster-option=--frontend-setting=affinity=false --cluster-option=--frontend-setting=warm_up_time=1s --phases warm-up:28:512,a:6:128,b:8:512
```

| | 5 ms | 2 ms |
| --- | --- | --- |
| 128 writers: pushes a second | 1,380, 1,460, 1,730 | 1,440, 1,490, 1,700 |
| Their storage calls per push | 4.0, 3.9, 3.7 | 5.5, 5.4, 5.0 |
| 512 writers: pushes a second | 2,310, 2,570, 3,130 | 2,500, 2,610, 2,990 |
| Their storage calls per push | 2.2, 2.0, 1.9 | 2.6, 2.6, 2.6 |

The machine was 70% to 83% busy, and its JVMs were still compiling. With idle cores the shorter interval might gain, but on the fleet storage is the limit, and it adds calls.

## The chunks that a push reads

A temporary patch logged each chunk read with its callers, on 8 front ends without forwarding, at 150 pushes a second and 93 kB each. The table has 89% of the bytes of 25 s.

| Reader | Share of the bytes |
| --- | --- |
| Whole chunks for single objects, on worker threads without a request: presumably the external bases of compactions | 21% |
| Compactions' inputs and their other reads | 22% |
| Whole chunks that pushes read on further threads or for their delta bases | 25% |
| Slices of delta bases | 7% |
| Headers for graph nodes | 10% |
| Other whole chunks without a request | 4% |

I had guessed that each front end reads every batch's header whole. It does not. Much of the rest fills each front end's cache once, so it grows with their number, and nothing was changed.
The fleet's 146 maintenance tasks were 0.8 per front end, and 1.9 at most, while it wrote about as many bytes as at 1,000 pushes a second. They were probably waiting for the same slow reads.

## Next steps

1. [On the fleet](where-the-time-goes-0.4.0.md#pushes-into-one-repository), the index spread, but the pool's Raft replicas then were the limit, and pushes still waited for up to 28 s.
2. Count the wait for the first read, and refuse at the advertisement with a status that the sender relays.
3. Read a compaction's external bases as slices, also beyond 1,024 of them.
4. Time the pacer's interval on several machines with idle cores.
