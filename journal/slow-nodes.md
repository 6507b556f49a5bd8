# Slow and partly reachable storage nodes

## Problem

Raft replaces a leader only when its followers stop hearing from it. In release 0.3.0 a leader with 200 ms per sync made pushes
20 times slower, and one that ran a tenth of the time or was 100 ms away made polls 15 to 40 times slower. A leader that only the
front ends could not reach failed nearly all requests of its pools. Those figures come from an earlier run of the script below.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who finds a slow node? | The node, by comparing its latencies with those that its peers publish | Its followers: a verdict would have to be relayed and voted on. The placement leader: it has one viewpoint, and may be the slow one. |
| How does a starved process see its own pauses? | A round is timed from when it was due. | Timed from the send, a process that runs 20 ms in every 200 sees only fast replies. |
| What about a leader that front ends cannot reach? | Followers forward. | Demotion: one front end with a broken route could then move every leadership, and two with different faults could not both be served. |
| What about a saturated link? | Each client backs off from a replica whose reads lose to a hedge. | Pings: they pass a link of 5 MB/s in milliseconds. |
| How do two followers commit without the leader? | `LeaderFlush` gives MicroRaft the leader's durable index. | Holding acknowledgements back until both have arrived: MicroRaft sends a follower nothing until it has seen the last one. |

None of the alternatives was built.

## What failed

`GrayFailureTest` delays every message of a 6-node cluster by an exponential time with a mean of 10 to 60 ms, slows every disk, and
requires that no node is slow and no election starts. Each of these rules failed it first.

| First version | What happened | Now |
| --- | --- | --- |
| Compare with the median peer | The three nodes of the busy group were all slower than their idle peers. | The second highest peer |
| Decide on the first evidence | At the start of an overload, a suspicious node sampled every 0.1 s and its peers every 0.7 s, so it compared new samples with old ones. | It asks its peers to sample too, and waits 3 rounds, or 10 for a disk. |
| `LeaderProbe` waits twice the last round trip | One quick probe reset the timeout to 250 ms: 6 elections in a minute. | 3 times the longest recent one, halved every 3 s |

Two more came from other tests:

- Read confirmations ran one at a time. If both requests of one were lost, all reads waited: p99 156 ms at 2% loss in one seed. A round now starts 5 ms after the last at the latest, and that seed has 12 ms.
- A call used one forwarding follower at a time. In the first run below, one front end stalled for 0.6 s beside a partition. The cause was not traced, but a pause of that follower would do it, so the other one now forwards too.

## Results

Six storage nodes and three front ends on 8 cores of a shared machine, with a proxy on every storage link, 70 polls, 25 fetches and 14
pushes a second, and a cold clone every 2 s. Each fault lasts 30 s. The ratio is the highest, over those four kinds, of p99 from 5 s
after the fault to p99 before and after it. Without a fault it was 1.2. Each figure is one run.

| Fault | On the busy pool's leader | On a follower |
| --- | --- | --- |
| 200 ms per sync | 0.9 | 1.5 |
| Runs a tenth of the time | 1.3 | 0.6 |
| 100 ms of delay | 1.6 | 1.0 |
| Link of 5 MB/s | 1.3 | 0.9 |
| Cut off from all front ends | 1.4 | 0.9 |
| Cut off from one front end | 3.1; with two forwarding followers 1.3 and 1.2 | 0.7 |

No request of 75,000 failed. Other work on the same cores moved the healthy p99 of a poll between 9 and 81 ms, so a slowdown of a few
milliseconds would not show.

A slow node gave up its leaderships 1.8 to 3.0 s after the fault began. No healthy node was reported slow.

In the simulation, where a read takes 1.4 ms and a write 4.8 ms at p99, each fault leaves them under 2.0 and 5.5 ms. That holds for three
slow nodes of 60 too. With zones 25 ms apart p99 stays within twice the healthy one for a client outside the leader's zone.

## Packet loss

`AppendResender` repeats an append when its commit takes over twice the recent mean, and a follower repeats its request for a read index.
The simulation delays 2% of the messages to and from the leader's zone by 200 ms. Real loss is still not measured: there, the second copy is behind the lost packet,
and helps only by making TCP notice the loss.

| p99, ms | Healthy | Loss, before | Client outside that zone | Client inside |
| --- | --- | --- | --- | --- |
| Metadata write | 4.8 | 70 to 200 | 30 | 8.2 |
| Metadata read | 1.4 | 12 | 11 | 11 |

**Twice the healthy p99 is still missed for a single call.** What is left are the clients' least hedge delays, of 10 and 25 ms.

The first version reset MicroRaft's backoff, so that it sent a new append. That has a new flow control number, and MicroRaft sends nothing after an acknowledgement
that reports no progress. Followers then learned of a commit only with the next heartbeat, which `GroupSplitTest` found. The copy is now the same message.

## Missed

- **A client in the leader's zone that cannot reach it** pays two more round trips between zones for each request, which more than doubles a read.
- **A slow link between one front end and one leader** is bypassed for only one request in 8.

## Next steps

1. Measure real packet loss, and then try lower hedge delays.
2. Repeat the scenarios on many machines. The simulation has one metadata group, so it does not show how a slow node's leaderships spread.
