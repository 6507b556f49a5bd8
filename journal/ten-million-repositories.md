# Ten million repositories

## The question

[One machine](millions-of-repositories.md) cannot say whether 10 million repositories, each with a push, fit storage nodes with 2 GiB of heap, what a request then costs against 100,000, and whether groups split under that load
without a failed request. Nor can it give the fork rate of a cluster, or the time in which a restarted and an emptied node catch up at that size.

**They fit, and no request failed. Polls, forks and bytes written miss the goal of 1.25 times the cost at 100,000, and an emptied node took 5 minutes.**

## Method

One run of b2a098fa on virtual machines with AMD EPYC cores: 12 storage nodes of 6 cores with `-Xmx2g`, and 5 front ends of 8 cores, in three zones. The network's tunnels used the same cores, and the hypervisor withheld up to 44% of
a machine's time, so compare costs more than latencies. Nodes used mutual TLS. `tablet_split_size` was 256 MiB, so that tablets would split. An added thread wrote RocksDB's counters to a file.

Each front end had its own load generator, on plain HTTP with keep-alive. A push is one commit of three objects, and a fork is of one repository with 30 branches. Requests choose their repository uniformly.
Throughout each load, 48 unrelated repositories got 100 polls a second. CPU time omits the compiler, and bytes are those of all storage nodes, from `/proc/PID/io`.

None of 15.3 million timed operations failed. The slowest of 230,000 unrelated polls took 211 ms while the cluster filled, and 453 ms beside a killed node (goal 500).
Stock git cloned 1,500 random repositories and 750 forks, a third of them during and after the last splits. All passed `git fsck --strict`, and had the expected file or refs.

## Filling

900,000 forks took 90 s. Then 2,000 clients created 9.9 million repositories and pushed to each in 1,029 s. Four front ends finished their shares after 871 to 953 s, and then took over from the fifth, whose machine had the most time withheld.
The front ends' machines were 59% busy and the storage nodes' 71%. At the measured CPU cost, 112 cores would need 420 s; no lower limit was counted.

| Per create and push | 0.1 to 1.4 million | 2.8 to 4.2 | 7.6 to 8.7 |
| --- | --- | --- | --- |
| Per second; p50 and p99, ms | 11,600; 163, 400 | 11,400; 156, 667 | 9,230; 144, 1,350 |
| CPU ms of front ends + storage | 1.30 + 2.73 | 1.30 + 3.17 | 1.42 + 3.89 |
| Of that: state machines; compaction | 0.59; 0.19 | 0.79; 0.46 | 1.05; 0.57 |
| kB written | 40.1 | 58.3 | 74.2 |
| Commits and watermarks, of which RocksDB counts as its logs | 22.9, 14.4 | 23.6, 14.8 | 26.7, 14.7 |
| Flushes | 7.0 | 7.5 | 7.4 |
| Compactions; RocksDB's count for the Raft store and the content store | 10.1; 4.3, 4.3 | 27.2; 14.7, 11.6 | 40.1; 19.5, 20.6 |

## Requests at both sizes

The small size is 100,000 repositories and 100,000 forks, and the large one 10 million and a million. Each row ran for 12 or 15 s at a fixed rate, after a warm-up. Bold misses 1.25.

| Request, per second | CPU ms of front ends + storage, small | Large | Ratio | kB written, small | Large | p99 ms, small | Large |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Create, 2,000 | 1.13 + 4.76 | 1.11 + 5.08 | 1.05 | 42.7 | 53.3 | 54 | 29 |
| Fork, 2,000 | 1.37 + 3.50 | 1.46 + 4.98 | **1.32** | 39.0 | **254** | 87 | 69 |
| Push, 2,000 | 3.12 + 7.68 | 3.08 + 9.53 | 1.17 | 89.2 | 110 | 71 | **139** |
| Push to a fork, 1,000 | 3.11 + 5.67 | 3.83 + 7.53 | **1.29** | 50.5 | **158** | 59 | 52 |
| Poll, 10,000 | 0.54 + 0.41 | 0.57 + 1.03 | **1.68** | 0.1 | 4.9 | 23 | **41** |
| Poll of a fork, 10,000 | 0.50 + 0.33 | 0.53 + 0.66 | **1.43** | 0.1 | 1.1 | 35 | **52** |

At these rates few writes share a sync, so a write costs more than while filling. A window this short also includes whichever compactions are running, which is all that a poll's bytes show.

| Forks at saturation, for 30 s | Per second | CPU ms | kB written | p99 ms |
| --- | --- | --- | --- | --- |
| Of one repository, from 100,000 forks, by 750 clients | 11,100 | 0.56 + 1.14 | 12.7 | 124 |
| The same at the large size | **9,860** | 0.58 + 1.47 | **18.5** | 150 |
| Of random repositories at the large size, by 1,500 clients | 11,900 | 0.99 + 2.37 | 17.8 | 329 |

One pool's forks wait for its state machine, which runs on one thread. On the pool's three replicas the state threads used 66% to 83% of a core, and 64% of their time was point reads.

## Why the costs grow

**Bytes: compaction.** It is 30 of the 34 kB that a create and push gained, in equal parts from both stores, while RocksDB's logs and flushes stayed level. At 100,000 repositories the stores had hardly compacted,
and at 10 million they have two levels below level 0. A store that sorts its keys on disk therefore cannot meet this goal against that base. For a fork at saturation, compaction went from 0.5 to 6.2 kB.

Of the fork's 254 kB at the fixed rate, 188 were compactions of the content store, to which a fork writes nothing. So were 66 of the 158 kB of a push to a fork. They began on nodes whose content writes had
just stopped, which fits the reclamation of an idle store: it rewrites all of it for 1% of garbage. That trigger was not logged.

**CPU: reads that miss the caches.** The small size fits the heap's cache and the block cache. These are the samples in RocksDB's reads on the state threads of three nodes, scaled to twelve:

| ms per request | Poll | Push | Create |
| --- | --- | --- | --- |
| Small; large | 0.02; 0.40 | 0.04; 1.32 | 0.36; 0.91 |
| Growth of all storage CPU | 0.62 | 1.85 | 0.32 |

While filling, a third of the state threads' time went into the filters, since each read checks every file of level 0. A create's ratio of 1.55 on one machine, with one replica, fits these reads and the compactions,
but that run was not profiled. Here the syncs and messages of three replicas dilute them.

**The p99 while filling: one compaction thread.** Both stores share it. On the two or three slowest machines it fell behind, and level 0 of the Raft store reached 21 files. Reads there became dearer, RocksDB delayed writes,
and one node gave up its leaderships for slow syncs. A second thread was not tried, since `RocksCompactions` reserves disk space for one compaction.

## The p99 at fixed rates

This compares the run's latency histograms, one per front end and 5 s, with each machine's GC log and its counters of each second. No request was traced.

**Polls: mostly one machine.** At the large size, 79% of the slowest 1% went through one of the five front ends. The hypervisor withheld 35% of that machine's time, against 10% at the small size.
Its p99 was 56 ms, and that of the others 29 to 31. Without each size's worst front end, the p99 goes from 21 to 30 ms, which still misses at 1.4 times. The median grew as much, from 8.6 to 12.2 ms, beside
[the cost of cold reads](#why-the-costs-grow). Withheld time alone does not explain that machine, since another lost 24% and had a p99 of 29 ms.

**Pushes: stalls that all front ends shared, of unknown cause.** The median grew 1.2 times. In each 5 s, the slowest pushes of all five front ends were alike: 313 to 352, 741 to 789 and 330 to 407 ms, against at most 149 at the small size.
During the second interval, one storage node wrote under half of its usual bytes for a second, with 1% of its time withheld and no compaction. No GC pause exceeded 56 ms, and RocksDB delayed no write.
Sync latencies were not recorded. Without the same slow front end, the p99 is 98 ms instead of 139, against 69 at the small size.

## Memory and disk

| Per storage node | Small | Large |
| --- | --- | --- |
| Live heap, MB | 124 to 160 | 167 to 195 |
| Resident anonymous memory, MiB | 541 to 872 | 1,417 to 1,840; at most 2,001 while filling |
| Raft store and content store, MiB | 38 to 107 and 45 to 81 | 1,476 to 1,779 and 2,102 to 2,375 |

Resident memory rose quickly while the caches filled. From about 4 million repositories on, it rose by 370 MiB on the largest node, of which 270 were heap that the JVM committed. It had not levelled off on every node.
The cluster stored 4.2 kB per repository or fork, with three replicas.

## Restarts

Both nodes had a replica of the large pool, and the cluster took 1,000 pushes a second, with a p99 of 74 ms.

- A node that had been killed 10 s earlier was ready 7.1 s after its start (goal 30).
- **An emptied node with 3.8 GiB was ready after 302 s.** It had received its six snapshots after 36 s, and imported them after about 2 minutes, in which the commit thread and then the compaction thread were saturated.
  Its 18 content tablets took all of that time, one after another. The copier used under 5% of a core on this node: it had one request in flight, and paused as long as each took.

When all storage nodes were killed together, they were ready after 4.3 to 7.9 s.

## Splits

The chunk tablets split from 24 to 48 between 8 million repositories and the restarts. The 24 metadata groups had a mean of 245 MiB only after further loads. Then 750 clients created and pushed 6,170 times a second for 185 s, with a p99 of 222 ms.
Meanwhile the placement group's three nodes were killed in turn, and restarted with a split size of 160 MiB. They were ready after 8 to 13 s, and ran with the two changes below. The groups split by themselves, to 40, and the 41st followed from growth alone.
No log line marks a split, so their durations are unknown. The order of events was not checked in this run.

## Two changes

**The filters of level 0 are pinned** in the Raft store's cache. Half of the nodes ran with that and half without, and then the reverse. These are the state threads' µs per request, over all nodes. The unaffected protocol thread differed by 2% to 4%.

| | Create and push | Fork | The fork on its pool's replicas | Poll |
| --- | --- | --- | --- | --- |
| Without; with | 1,550; 1,410 | 831; 732 | 384; 316 | 658; 614 |

**Four content tablets catch up at once**, and share the limit of 100 MiB/s. The same node was emptied again, with more data and newer JVMs on its peers. Its content took 130 s instead of 302, and the pushes' p99 was 90 ms.
The large pool's snapshot arrived more slowly, in 73 s instead of 30, and was a fifth larger. **The gain in readiness was not measured.** The Raft store was still catching up when the load for the splits began, after 155 s,
and beside that load the node was ready after 287 s. The test of the shared limit first compared the copy's duration, and passed without the limit; it now checks the peak rate.

## The sizing rules

[The manual's rules](../docs/capacity.md#sizing-a-cluster) round these up. The first two rows are from the report of [the fleet](where-the-time-goes-with-follower-reads.md#the-mix) at 10x, which is 8.3 units a second.

| Rule | Measured |
| --- | --- |
| CPU | The servers used 15% of the front ends' 380 cores and about 9.5% of the storage nodes' 118: 6.9 and 1.4 s per unit. At 30x they took 5.0 and 0.8. |
| Network | A unit sent 3.0 GB of packs, and read 0.5 GB from storage. |
| Disk | [A pack of 20.0 GB](large-pool.md) stores 24.4 GB per replica, and its histories alone 1.33 times their size. Up to a fifth of the value files is garbage. Here the index took 62 bytes per object and replica. |
| Front-end memory | Not measured: the default cache is about half of `memory_limit`. |

## Next steps

1. Give each store a compaction thread, and reserve disk space for both. Then time the emptied node again, with a constant load.
2. Import a snapshot as sorted files. Its cells now pass through the memtable and every level.
3. A write looks up each new key before it puts it, and a cold read of a name first scans its partition. Both could be skipped.
4. Reclaim an idle content store by key range, not whole.
5. Names have 16 partitions, so at most 16 groups take the creations of any cluster.
