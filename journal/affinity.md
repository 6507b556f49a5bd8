# Affinity between front ends

## The question

With random balancing, each of 200 front ends learns every pool. Does forwarding a pool's requests to a few of them save more than the hop costs,
for small requests and for clones? On one machine the hop is nearly free and a dozen JVMs are the most that fit. The smallest cluster that answers
it has one zone's worth of front ends: 40, with 9 storage nodes and 2 drivers.

## Design

[The manual](../docs/affinity.md) has the behavior. These were the choices:

| Choice | Instead of | Why |
| --- | --- | --- |
| Forward the HTTP request to the peer's own port | A port and protocol of its own | No new listener to open or secure, and the peer authorizes the client's token with the same code. Its certificate is pinned through the table. |
| Preferred front ends per zone | Per cluster | Losing a zone then fails no request of another, and no hop crosses zones. It costs one cached copy per zone. |
| Polls stay local | Forwarding all | The sender must read the name to find the pool, and a poll is only one more read. |
| Each sender computes a pool's number of front ends from its own arrival rate and the peer's mean cost | Feedback on the peer's load | A sender sees a pool a few times a minute, which is too little for a control loop. |
| `Expect: 100-continue` before a push's body | Sending at once | It costs a round trip within the zone. Without it, every push to a dead peer would end as "outcome unknown". |
| Only a 200 is relayed, and a refusal is repeated locally | Relaying errors | An overloaded or cut-off peer then fails no request that the sender could serve. |

## Small requests

94c44ecb, on virtual machines with 2 cores whose hypervisors withheld 5% to 24% of the time. Front ends of 2 GiB, 20,000 repositories, 4 million objects in the largest pool.
`load --workload fleet --no-clones --phases warm-up:50:4,2x:35:2,6x:30:6`, on, off, on, off, with the front ends restarted each time. Per front end, 2x and 6x equal 10x and 30x on
the fleet. Each cell has both runs. Latencies are p50/p99 in ms. No request failed.

| | 2x, on | 2x, off | 6x, on | 6x, off |
| --- | --- | --- | --- | --- |
| Server CPU per request, ms | 35.8, 37.8 | 47.0, 52.5 | 23.3, 22.7 | 31.9, 33.8 |
| Storage calls per request | 3.3, 3.5 | 5.5, 6.0 | 3.2, 3.3 | 5.0, 5.5 |
| kB of chunks read per request | 6, 11 | 79, 96 | 15, 10 | 58, 67 |
| Fetch | 69/222, 89/339 | 94/403, 104/552 | 83/521, 78/407 | 90/420, 111/547 |
| Push | 116/268, 140/399 | 126/351, 138/538 | **138/992, 122/582** | 125/430, 141/527 |
| Poll | 32/111, 35/136 | 33/113, 36/149 | 33/125, 28/158 | 30/125, 39/185 |

Forwarding saves 24% to 33% of the CPU, and stays. Much of that is compilation: it was 44% of the front ends' CPU with forwarding, and a front end that is preferred by no busy pool
compiles less. **It made the pushes' p99 worse at 6x.** One front end, presumably the largest pool's, used 58% to 67% of its cores, and the mean was under 20%. Request threads, which are all that the
rule counts, were a tenth of the CPU in a profile of three other front ends. A pool now gets another front end for each eighth of the cores instead of each quarter. That change was not measured by itself.
1% to 2% of the forwards timed out and were served locally.

## Clones

6bf5e5a7 forwards clones too, and 22c6f512 removes that. One run each of the whole mix at 1x, on the same cluster, whose pools are about twice a front end's cache:

| | Clones local | Clones forwarded |
| --- | --- | --- |
| Server CPU per request, ms | 118 | 141 |
| MB of chunks read per request | 4.7 | 3.0 |
| Full clone, MB/s at p10, p50 | 71, 117 | 21, 54 |
| Depth-1 clone, MB/s at p50 | 322 | 50 |

A relayed byte always crosses the network once more, and an uncached one only sometimes. The preferred front ends' links and cores also became the limit.
Reading runs of chunks from a peer's cache was not built. It replaces a read from a storage node's page cache by an equal one, so it can gain only if storage is on disk or far away.

## On the fleet

[With 190 front ends](where-the-time-goes-on-the-fleet.md), 16% of the forwards timed out over a run whose last two phases saturated the machines. In the next run, of small requests alone, it was 5%.
 **The rule for slow pushes has a flaw:** if the pool's Raft leader is the slow part, every sender gives up its peers.
The pushes then spread over all front ends and stop forming batches, just when the leader needs batches most.

## Slow storage

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a sender tell a slow peer from slow storage? | By a vote among the pool's first front ends: a slow minority is replaced, and a slow majority is kept | The peer declines when its reads are slow: then all decline together. |
| Who serves the advertisement before a push? | The pool's preferred front ends | A read of only the token's refs: it is not shared, so the leader would get one per push. |
| Who answers a peer's 429? | The sender serves the request itself. | Relaying it [failed a fifth of the admitted fetches](tenant-isolation.md) between their requests. |

[The result](push-overload.md) includes other changes.

## Next steps

- Count a pool's maintenance in its load. It runs where the pushes are.
- Forward commits with `on_current_tip`, which are combined per front end, and requests over SSH.
- A peer that is slow, but answers within 400 ms, keeps its pools.
- The store simulation has no front ends, so only `AffinityTest` and the chaos run cover forwarding.
