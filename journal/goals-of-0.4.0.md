# The goals of 0.4.0, and what stands in the way

Each row has the latest figure, and links to the entry with its method. The commit is the one that was measured, or else the one that recorded the figure.
The last change to the product is d44eecab, so a figure from an earlier commit was not measured again on the release. Most figures are from one run.
A unit is that of [the hosting mix](../docs/benchmark.md#the-workload). The fleet has 190 front ends and 60 storage nodes of 2 cores, one of those down, and "10x" is 10 times the customer's rate.

## Small requests

| Goal | Measured | Commit | Result | What stands in the way |
| --- | --- | --- | --- | --- |
| Cold round trips at p90: poll 2, fetch 4 | [2 and 3](ranged-reads.md#result) | 29d40658 | Met | A fetch from 10 commits behind [takes 8 to 10](small-request-cpu.md#changes). |
| The same for a depth-1 clone, before streaming: 6 | [4 to 6](ranged-reads.md#depth-1-clones) | c0fe2c1f | Met | |
| The same for a push: 6 | [7, and 9 for jgit](push-reads.md#round-trips-and-bytes) | c3b029e5 | **Missed** | [Each of the seven needs the previous one's result](push-reads.md#what-stands-in-the-way). A front end that knows the name takes 6. 26 of jgit's 300 pushes take 10 or more, for duplicates or merges of old branches. |
| The median fetch reads 45 kB | [17 to 20 kB](ranged-reads.md#result) | 29d40658 | Met | |
| The median push reads 180 kB | [django 120, netty 136, flask 352, jgit 380, rails 965](push-reads.md#round-trips-and-bytes) | c3b029e5 | **Missed** for three of five | [Merges](push-reads.md#what-stands-in-the-way). One on rails reads 310 kB of headers, 130 kB of the trees' index and 500 kB of their chunks. |
| Stock git's push and fetch with 2 ms between zones, over git on one disk: 1.0 | [git/git: push 0.89 to 0.97, fetch 0.96 to 1.02. jgit: 0.98 to 1.03, and 1.08 to 1.15.](ranged-reads.md#where-a-fetchs-time-goes-at-d44eecab) | d44eecab | **Missed** for the fetch, and for one of six runs of the push | git's anonymous first request takes 14 to 15 ms, for two reads of metadata, and the peer needs no such request. The whole difference is at most 12 ms. |
| CPU per unit of polls, fetches and pushes on the fleet: 0.35 s | [1.2 s](where-the-time-goes-with-follower-reads.md#the-mix) | d149bab2 | **Missed** | [Thread wake-ups](small-request-cpu.md#where-the-time-went) on lightly loaded machines. In that shape on one machine, a request had 53, at 130 to 180 µs each. |
| Bytes of any shallow, deepening or filtered fetch, over git's: 1.25 | [Up to 1.21, but 2.82 for a fetch with `blob:limit`](shallow-fetch-deltas.md#method) | 025d5511 | **Missed** for that filter | It gets no delta against a blob that the client may lack. With those deltas, [40 more of 192 fetches failed](filtered-delta-bases.md#check). |
| Those fetches take less CPU than git | [Repeated, at most 0.33 of git's. Cold, above it for 30 of 164.](shallow-fetch-deltas.md#method) | 025d5511 | **Missed** when cold | [The delta search](shallow-fetch-deltas.md#missed-goals-and-next-steps): in an earlier profile, 20% was the delta index, 19% inflating and 13% sketches. |
| CPU of a depth-1 fetch, 500,000 files over 50,000: 1.25 | [Warm 1.01 and 1.03; cold 1.41 and 1.42](ranged-reads.md#large-trees-and-distant-storage-at-8a132e79) | 8a132e79 | **Missed** when cold | The tip index lists every directory. Building its table takes 25% of the front end's CPU instead of 6%. |
| A front end's first 300 requests over its later ones: 1.3 | [2.2 and 2.3](first-requests.md#where-the-time-goes) | 987cbe38 | **Missed** | Half of the excess is compilation, and [the ratio would be 1.7 without any](first-requests.md#what-stands-in-the-way). A warm-up may not write to the cluster. |
| With 50 ms to storage, a cold depth-1 clone of 100,000 objects: 0.7 s | [Medians of 0.40 s for such a history, and 0.57 s for such a tree](ranged-reads.md#large-trees-and-distant-storage-at-8a132e79) | 8a132e79 | Met | The slowest of the tree's seven clones took 0.88 s. |
| The same for a cold blame of django's `query.py`: 5 s | [3.5 s](ranged-reads.md#large-trees-and-distant-storage-at-8a132e79) | 8a132e79 | Met | |
| Pools of formats 1 to 3 are served correctly | [Their fixtures open whole](release-checks-0.4.0.md) | d44eecab | Met | |
| They reach this speed after a compaction | [From format 3, a cold fetch goes from 5 round trips and 393 to 501 kB to 3 and 18 kB, and a push to 7 round trips, as in a new pool](ranged-reads.md#pools-that-030-wrote-at-d44eecab) | d44eecab | **Partly met** | jgit's depth-1 clone and the p90 of its pushes keep three more round trips than in a new pool; cause not traced. The compaction must be started by hand. Formats 1 and 2 were not measured. |
| No class of the store reaches its services through a pool | [ArchUnit checks it](read-path.md#decision) | cd5e15d1 | Met | |
| The prefetch classes and extra tree walkers are gone | [Those of 0.3.0 were replaced, with two exceptions](read-path.md) | cd5e15d1 | **Partly met** | `TreeDiffer` and `PathHistory` compare trees that have no numbers yet. `PushPrefetch` is new, and [saves a round trip](ranged-reads.md#each-change-by-itself) of jgit's pushes. |
| The journal has both sides of the affinity comparison | [Forwarding saves 24% to 33% of small requests' CPU, and makes clones slower](affinity.md) | 94c44ecb | Met | |
| The journal has each change's own gain | For [round trips](cold-round-trips.md#each-change-by-itself), [bytes](ranged-reads.md#each-change-by-itself) and [deltas](shallow-fetch-deltas.md#each-change-by-itself) | | **Partly met** | Two [changes to the CPU time](small-request-cpu.md#changes) were not measured apart. |

## Clones

| Goal | Measured | Commit | Result | What stands in the way |
| --- | --- | --- | --- | --- |
| CPU per GB of an uncached full clone, over 0.3.0's: 0.4 | [0.61](streamed-packs.md#the-third-pass) | 8d4bda49 | **Missed** | SHA-1, TLS and the sockets are 62% of it, and at their limits. With no other cost, the ratio would be 0.38. |
| The same, cached: 0.65 | [0.97](streamed-packs.md#the-third-pass) | 8d4bda49 | **Missed** | Those three are 75%. With no other cost, the ratio would be 0.73. |
| The same for an uncached depth-1 clone: 0.4 | [0.59](streamed-packs.md#the-third-pass) | 8d4bda49 | **Missed** | Of 3.47 s per GB, those three take 1.55, the tree walk 0.27, and wake-ups, prefetch, GC and idle work 1.14. |
| Production configuration: CPU per unit over git's, 0.17 | [0.25](production-configuration-0.4.0.md#where-the-time-goes) | d44eecab | **Missed** | The goal allows 4.4 of 6.3 s. Sockets, TLS, SHA-1 and the storage nodes take 3.6. |
| The same: sustained rate over git's, 10 | [About 7](production-configuration-0.4.0.md#the-sustained-rate); git's search found no sustained rate down to 0.39 units a second | d44eecab | **Missed** | The servers' 16 cores are saturated at 2.6 units a second. The goal needs 4.1 s per unit, and the hardware's limit is 3.8. |
| CPU per unit on the fleet at 10x: 3.5 s | [9.3 s with empty caches, and 6.8 later](where-the-time-goes-0.4.0.md#the-mix) | d44eecab | **Missed** | The hardware's limit on those machines is 2.9 s. At 30x, TLS, sockets and SHA-1 were 42% of a front end's CPU. |
| The fleet keeps every limit at 30x | [None did; 10x missed only the polls' p99, with 115 ms](where-the-time-goes-0.4.0.md#the-mix) | d44eecab | **Missed** | At 30x, 664 of 1,400 requests waited for a core or a CPU permit. The cloning clients and the network's tunnels took 39% of the front ends' cores, and the hypervisor 9%. |
| What ends the search toward 50x | [At 50x, 24,147 requests failed or were dropped](where-the-time-goes-on-the-fleet.md#the-mix) | c01f6117 | Answered | The front ends' machines were 12% idle, and the clients and tunnels took 43%. |
| CPU per GB of an uncached pool of 20 GB, over one of 2 GB: 1.25 | [About 1.0](large-pool.md#clones), with the storage nodes' share estimated | 82446e63 | Met | |
| Its compaction and GC fit a front end of 4 GiB | [3.1 GB resident](large-pool.md#maintenance) | 82446e63 | Met | No partly dead segment was rewritten at this size. |
| Its import fits too | [6.6 GB resident, with mapped scratch files. One of five concurrent pushes was refused.](large-pool.md#import) | 82446e63 | **Missed** | No control group limited those files' page cache. The pool's index started in one tablet, whose nodes were saturated at 40,000 rows a second. |
| Bytes written per replica, per pushed byte of binary files: 1.5 | [1.0](chunk-reuse.md#result), counted before replication | 6554228c | Met | |
| A flipped byte, a killed node and a compaction leave a streamed clone right | [`StreamedCloneTest`](streamed-packs.md#tests); [122 clones beside 119 compactions, 27 kills and flipped bits](fault-tests-of-ranged-reads-and-checkpoints.md) | 28ce50d9 | Met | |
| Stock git gets over 90% of a large clone through nginx's cache | [97.7% to 100%](static-packs.md#measurements), without TLS | ef6fc948 | Met | The first single-branch clone of a fork that was 3,000 commits behind got none. |
| A private static pack needs a signed URL | [Tokens, changed fields and other repositories were refused](tests-of-undo-and-static-packs.md) | 4108fbd6 | Met | |

## Millions of repositories

Each storage node has 2 GiB of heap. The ratios are of 10 million repositories and a million forks, over 100,000 of each.

| Goal | Measured | Commit | Result | What stands in the way |
| --- | --- | --- | --- | --- |
| One machine holds 2 million repositories and a pool of a million forks | [1.62 million and a million](millions-of-repositories.md) | f4d2ef25 | **Not run** at 2 million | The run ended at its time limit. |
| Several machines hold 10 million, each with a push | [On 12 storage nodes; no request failed](ten-million-repositories.md) | b2a098fa | Met | |
| The storage nodes' memory does not grow with that count | [Largest live heap: 160 to 195 MB. Resident: 872 to 1,840 MiB.](ten-million-repositories.md#memory-and-disk) | b2a098fa | **Missed** for resident memory | It rose while the caches filled, and by 370 MiB after 4 million, of which 270 were committed heap. It had not levelled off on every node. |
| CPU within 1.25 times | [Create 1.05, push 1.17, fork 1.32, poll 1.68](ten-million-repositories.md#requests-at-both-sizes) | b2a098fa | **Missed** for forks and polls | [Reads that miss the caches](ten-million-repositories.md#why-the-costs-grow): 0.40 ms of a poll instead of 0.02. |
| Bytes written within 1.25 times | [Create and push while filling: 40 to 74 kB](ten-million-repositories.md#filling). [Fork at saturation: 12.7 to 18.5.](ten-million-repositories.md#requests-at-both-sizes) | b2a098fa | **Missed** | [Compaction](ten-million-repositories.md#why-the-costs-grow) is 30 of those 34 kB. At the small size, the stores had hardly compacted. |
| p99 within 1.25 times | [Create and fork are faster. Push 71 to 139 ms, poll 23 to 41.](ten-million-repositories.md#requests-at-both-sizes) | b2a098fa | **Missed** for pushes and polls | [79% of the slowest polls were on one front end](ten-million-repositories.md#the-p99-at-fixed-rates), from which the hypervisor withheld 35% of the time. The others still grew 1.4 times, as did the median. Pushes met stalls of up to 0.8 s on all front ends, which were no GC pauses or RocksDB write delays; their cause was not recorded. |
| An unrelated poll never takes 500 ms | [453 ms](ten-million-repositories.md#method) | b2a098fa | Met | |
| Several machines create 10,000 forks a second | [11,900 of random repositories; 9,860 of one](ten-million-repositories.md#requests-at-both-sizes) | b2a098fa | Met, but not in one pool | One thread runs a pool's state machine. It used 66% to 83% of a core, and 64% of that for point reads. |
| A restarted node is ready within 30 s, beside 1,000 pushes a second | [7.1 s](ten-million-repositories.md#restarts) | b2a098fa | Met | |
| An emptied node catches up beside them | [After 302 s, with 3.8 GiB](ten-million-repositories.md#restarts) | b2a098fa | Met | That exceeds [the promised 2 minutes](catch-up-duration.md). |
| After a million cycles of fork, push and delete, the metadata is as small as before | [The content store is back at 1 MiB. The Raft store has 367 MiB instead of 1.](millions-of-repositories.md#a-million-cycles) Expiries were shortened to 5 minutes. | d44eecab | **Missed** for the Raft store | It keeps 3 million events, which take 456 MB before compression, 16 MB of name filters, and its log. The first two have a fixed maximum size. Under the load, purging fell behind, and a page of deleted repositories took up to 158 s. |
| Each documented expiry is bounded | [The manual lists them](../docs/capacity.md#what-a-deleted-repository-leaves), and [a million deletions were purged](millions-of-repositories.md#a-million-cycles) | d44eecab | Met | At 1,000 a second, purging fell behind until 5 minutes after the load. The name reservation of an interrupted creation or rename has no expiry. |
| Groups split under load, with a crash at each step, and no request fails | [In the simulation](group-splits.md#tests); [17 splits at 10 million repositories](ten-million-repositories.md#splits) | 452ab6b2; b2a098fa | Met | |
| A split keeps a repository's events in order | [240 splits under faults](promise-check-0.4.0.md#final-runs) | d44eecab | Met | |
| A backup after 1,000 changes among a million repositories: a minute, in 1 GiB | [27 s, 183 MB](backup-from-the-feed.md), with 999,000 generated manifests | 5e4d55e2 | Met on generated data | Real packs or a cold disk add the time to read the whole backup. |
| A cluster of 0.3.0 with 100,000 forks upgrades node by node | [No failed request, and every fork intact](release-checks-0.4.0.md#upgrade-under-load) | b2a098fa | Met | |
| One that has run out of heap starts with this release | [In 73 s, with 177,021 forks and no migration](metadata-on-disk.md#compatibility) | 331e7eae | Met | Counts were compared, not names. |

## One busy repository

| Goal | Measured | Commit | Result | What stands in the way |
| --- | --- | --- | --- | --- |
| The busy repository keeps its limits for 30 minutes | [For 25. Then the p99 of polls was 167 ms, and of depth-1 updates 500.](busy-repository-at-full-size.md#after-the-fixes) | cccba311 | **Missed** | 99% of the slowest polls were on one front end, from which the hypervisor withheld 24% of the time. The clients choose at random. |
| Its last 5 minutes cost at most 1.25 times its first | [1.06](busy-repository-at-full-size.md#after-the-fixes) | cccba311 | Met | |
| Pushes beside deletions and force pushes, with a million refs: 0.8 of the rate without | [0.98 to 1.04](reference-counts.md#measurements), in phases of 4 s | f981acac | Met without TLS | |
| 512 writers on one machine of 32 cores: 5,000 pushes a second | [4,170 and 4,660](group-commit.md#where-the-32-cores-go) | f981acac | **Missed** | The clients take 8.2 cores, and 6.4 stay idle while threads are ready to run. Bursts and slow wake-ups were not told apart. |
| Their server CPU: 4 ms each | [3.8 and 3.4 ms](group-commit.md#where-the-32-cores-go) | f981acac | Met | |
| Writers on 128 server cores for 60 s: 15,000 a second, p99 under 500 ms | [12,100 for 30 s, p99 1,880 ms, 1.1% refused](push-overload.md#on-128-cores) | f30f78bd | **Missed** | With 3,072 writers, 2,710 requests waited for a batch or for storage. Pacing spaces a front end's commits by 100 ms, and the leader's node was 80% busy. One starved front end set the p99. |
| The same for 10 minutes, with files of 100 bytes | | | **Not run** | |
| Pushes through all front ends of the fleet: 3,000 a second | [1,500 are served, at a p99 of 1.1 s. 3,000 offered gave 2,100.](where-the-time-goes-0.4.0.md#pushes-into-one-repository) | d44eecab | **Missed** | The pool's three Raft replicas spend 29% to 49% of their CPU on finding the changes that each front end lacks, on one thread. |
| Polls of one moving repository on the fleet: 100,000 a second, none stale | [50,000 hold. 100,000 offered gave 90,700, p99 703 ms.](where-the-time-goes-with-follower-reads.md#one-repository) | d149bab2 | **Missed** | The six drivers, which dropped the rest. The front ends held 1,330 requests, which is 15 ms each, of the 175 ms that the clients saw. They were 68% idle, so the servers' limit is not known. |
| API commits or merges with `on_current_tip`, from 100 writers: 500 a second | [Once warm, 693 and 723 commits; 551 and 530 merges](commits-on-current-tip.md#measurements), in periods of 4 to 5 s | f981acac | Met without TLS | The first period of merges had 429. |
| Forks and clones cost the writers at most a fifth of their rate | [At most about 5%](group-commit.md#where-the-32-cores-go) | f981acac | Met without TLS | |
| Each push of a batch has its own outcome | [23,991 pushes in 10,126 batches, under faults](promise-check-0.4.0.md#final-runs) | d44eecab | Met | |
| The simulation and the chaos run cover conflicts, shared objects and a crash at each step of a batch | [Both have batches](test-workloads.md) | | **Partly met** | [Only the simulation](group-commit.md#next-steps) crashes a batch at every step. |
| A pool outlasts its object numbers | [With 1,000 numbers, 1,000 pushes and no refusal](pool-renewal.md#tests) | 6554228c | Met | No detach of a large, busy repository was run. |
| After 60 s of writers with a storage node killed, stock git clones every acknowledged tip | [63,209 pushes; `git fsck` passed](fault-tests-of-batched-pushes.md#runs) | f8cdd57c | Met | |

## Slow nodes, overload and heavy tenants

| Goal | Measured | Commit | Result | What stands in the way |
| --- | --- | --- | --- | --- |
| With one slow or partly reachable node, no request fails, and p99 is within twice the healthy one | [At most 1.6 times in 12 scenarios; none of 75,000 failed](slow-nodes.md#results) | 41ebfe3a | Met | One had 3.1 before a fix. In the simulation, [a client in the leader's zone that cannot reach it](slow-nodes.md#missed) misses it. |
| These faults are in the simulation and the chaos run | [`GrayFailureTest`; `SLOW_NODE`, `SLOW_DISK`, `DELAY`, `CUT_FROM_FRONTENDS`](test-workloads.md) | | **Partly met** | The chaos run has no fault that limits a link's bandwidth. |
| The same on the fleet at 10x, with three such nodes | [0.8 to 1.4 times; no request failed](where-the-time-goes-with-follower-reads.md#three-slow-storage-nodes) | d149bab2 | Met | The nodes were not chosen to lead the largest pool. |
| The same with 2% packet loss to one zone | [0.8 to 1.2 times; no request failed](where-the-time-goes-0.4.0.md#packet-loss-and-distant-zones) | d44eecab | Met | The network's packets are large. [In the simulation](slow-nodes.md#packet-loss), a single read misses it. |
| With zones 25 ms apart, losing one fails no request | [None of 42,400 failed](where-the-time-goes-0.4.0.md#packet-loss-and-distant-zones) | d44eecab | Met for its storage nodes | The zone's front ends stayed up. |
| At 3 times the sustained rate for a minute, a small request is served or refused within 1 s at p99 | [Served 569 ms, refused 485](tenant-isolation.md#overload), on one front end of 2 cores | 2214f7e2 | Met | At 3.75 times, the p99 was 0.7 to 3.4 s. |
| Goodput is 0.9 of the sustained rate, and the limits hold again after 10 s | [1.7; p99 40 ms in the first 5 s](tenant-isolation.md#overload) | 2214f7e2 | Met | |
| Beside a subject's clones or pushes at 10 times the capacity, another's p99 is within twice its idle one | [On 2 cores, 15 and 14 ms against 8.4](tenant-isolation.md#a-subject-that-floods-the-front-end). [On 4, 10 to 19 and 15 to 24 against 4.3 to 5.6.](tenant-isolation.md#four-cores-at-d44eecab) | 2214f7e2; d44eecab | **Missed** on 4 cores | Beside clones, GC pauses: without the polls that met one, 9 to 10 ms remain. Beside pushes, the event loops are 90% busy with the flood. At 4 times the capacity, requests wait for a core, and the p99 is 52 to 122 ms; two runs with a client at its file limit had 716 and 1,043. The clones on 2 cores were only 7 times the capacity. A flood of pushes from the polls' own address fails half of them. |
| The same beside its blames, or a closed loop of writers | [20 and 54 ms against 6.3](tenant-isolation.md#what-the-slowest-polls-wait-for) | b2a098fa | **Missed** | The slowest polls lose half of their time in the connection and its handshake, before any priority applies. Without those that met a GC pause, 16 and 33 ms remain. |
| The status page names that subject within 15 s, and one call stops it | [After 7 s in Chromium; 429 within 2 s](tenant-isolation.md#a-subject-that-floods-the-front-end) | 2214f7e2 | Met | |
| Usage accounting and the access log cost under 3% of the mix's CPU | [1.3% of a front end's](usage-accounting.md#usage) | 2214f7e2 | Met | |
| Their memory is bounded for a million subjects | [30 intervals of 256 keys, and 1,024 in the current one](usage-accounting.md#usage) | 22da2092 | Met | |
