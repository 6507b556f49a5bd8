# Workloads of the tests and benchmarks in 0.4.0

What the clients of [the chaos run](../docs/chaos.md), [the simulations](../docs/simulation.md) and [the benchmark](../docs/benchmark.md) do, as of commit 510cc14b.

## What violates each invariant

| | Promise | Invariant | A history violates it if |
| --- | --- | --- | --- |
| P1 | A push is acknowledged only when its objects, index entries and ref update are durable on a quorum. From then on, every front end serves the new tip and its history. | `NO_ACKNOWLEDGED_PUSH_LOST` | a listing that starts after the acknowledgement shows an older value, or no repository |
| P2 | The history of every ref can be read in full. Deleting a repository removes nothing that another member of its pool reaches. | `REACHABLE_HISTORY_READABLE` | a pack lacks an object, a reachable object is called unknown, or a request reports lost data |
| P3 | Every object served hashes to its ID. A bad copy is never returned. | `OBJECTS_MATCH_IDS` | a pack or raw blob has a wrong byte, a repeated object or a delta without its base; or a commit, log, tree, diff or archive differs from the pushed objects |
| P4 | Ref updates are compare-and-swap. No client sees a branch move backward, through Git or REST, unless it was force-pushed with permission, or deleted and created again. | `REFS_LINEARIZABLE` | no single order of a repository's listings, updates, forks, renames and deletes respects real time and explains every response; or a forbidden force push is accepted |
| P5 | Without a quorum, or under overload, pushes are refused and clones may slow down. No result is wrong. | `FAILURES_ARE_REFUSALS` | a refused update becomes visible, a request is answered while no quorum exists, or a request fails with an undocumented error, or names a rename, detach, deletion or grace period that the history does not have |
| P6 | A repository serves only objects that its own refs reach. | `FORKS_ISOLATED` | a fetch, read or push succeeds with an object that the repository did not reach during the request, or a pack has an object that its wants do not reach |
| | The [ref log](../docs/api.md#the-ref-log) has each applied update once, in order. | `REF_LOG_COMPLETE` | it lacks an acknowledged update, or has a rejected, repeated or misordered one |
| | A deleted repository, and history that a ref has lost, can be [restored](../docs/undo.md) while they are retained. | `DELETIONS_RESTORABLE` | a restore of a repository is refused before its purge, or succeeds after it. A ref that cannot be restored counts under P2. |
| | A listing of repositories is right about each name at some instant of the request. | `LISTINGS_COMPLETE` | it lacks a name that existed throughout, has one that did not exist, or repeats or misorders a name |
| | `packtable import` and `export` exit with 0 only if every repository is complete. | `TRANSFERS_COMPLETE` | a copy is absent, has other refs than its source or lacks an object; or either command fails when there is no fault |
| | The [event feed](../docs/events.md) has each acknowledged change at least once, in order for each repository. | `EVENTS_COMPLETE` | it lacks such a change, or has an event that is misordered, has a former name or belongs to a refused request |
| | A [snapshot](../docs/backup.md) restores each repository as it was at some instant of the backup. | `BACKUPS_COMPLETE` | a restored repository has other refs or lacks an object, one that existed throughout is absent, or a backup command fails when there is no fault |
| | No fault and no interleaving of requests causes an internal error. | `NO_INTERNAL_ERROR` | a request gets HTTP 500 or "internal error", or a node logs any error other than the failure of its disk |
| | A private repository answers no request without a token. | `TOKEN_REQUIRED` | git's first request gets a status other than 401 or 503 |
| | A [grant](../docs/access.md) limits what its holder can do. Making a repository private, or deleting an SSH key, applies at once on every front end. | `GRANTS_ENFORCED` | a request with too low a permission, another scope, a ref outside its `refs`, an expired token or a deleted key gets an answer other than its denial |
| | Only an admin sees hidden refs, or updates hidden and protected ones. | `REF_RESTRICTIONS_ENFORCED` | another caller's listing or ref log has a hidden ref or lacks a visible one, or such an update is not rejected |
| | A [block](../docs/usage.md) holds within 15 s, and only a limit causes a 429. | `LIMITS_ENFORCED` | a repository without a limit gets a 429; or, after 15 s in which a front end had to serve, a blocked one is served or a lifted limit still refuses. In the `faults` and `operations` scenarios, six clients flood one repository while its limit changes. |
| | The pre-receive callback fails closed. | `CALLBACK_FAILS_CLOSED` | an update is not rejected although the callback declined it, answered wrongly or did not answer |
| | One dead, paused, emptied or corrupting replica fails no request. Nor does the loss of a zone. | `ONE_REPLICA_FAILS_NO_REQUEST` | a front end with the default timeout refuses or drops a request during such a fault, during the recovery from it or between faults, unless a concurrent rename, delete or maintenance task invalidated it |
| | A missing or bad copy is rewritten from a good one. | `REPLICAS_CONVERGE` | `verify` finds a copy to repair on a replica that has caught up, or right after another `verify` |
| | The cluster recovers without an operator. | `CLUSTER_RECOVERS` | a node exits, or 2 minutes after a fault ends a node is not ready or a front end accepts no push |

## The chaos workload

The generated history has merges, annotated tags, tags of tags, two levels of subdirectories, and binary files of up to 3 MiB. Twelve clients share about
twelve repositories, and each repeats a random one of these actions:

| Kind | Actions |
| --- | --- |
| Writes | Push a commit or a merge, race on one ref, force-push, delete a ref, push an annotated tag, create and delete up to 199 tags, send the same new objects to two forks at once, or resend objects that GC may be removing |
| Reads | List refs through Git or REST, list repositories in pages, fetch or clone and hash every object, or compare a file, commit, log, tree, diff or zip archive with the generated history |
| Probes | Try to read or push the objects of another fork, or to fetch its annotated tags |
| Administration | Fork, rename, delete or recreate a repository, or run GC, compaction, detach or `verify` |
| Stock git | Clone and push. The clone must have exactly the expected objects. |

One more client takes one fork network after another through these steps, in a pool of its own:

1. It creates an upstream with 2 to 4 forks.
2. It pushes to all forks at once. Each gets the same new history of up to about 4,000 objects, the same 1 to 199 tags, and
   one commit of its own. It then clones every member.
3. Two connections concurrently create and delete batches of tags in one repository.
4. It detaches a member while it lists the repositories, runs GC and compaction, and clones every member again.
5. In one round of four, it runs `packtable export` on the network, and `packtable import` on a copy whose forks use
   alternates. It checks every repository that they wrote.
6. It sends 16 small pushes at once through one front end, which commits them in batches. Some race on a ref, and some have the
   same new objects. It then clones every member again.

Three more clients act as a forge does. One follows the event feed through all front ends. One runs `packtable backup create`
about every 45 s. One commits to an upstream and its fork through REST, merges, squashes or rebases the fork, and checks each tree.

One client per front end sends four commits at once with [`on_current_tip`](../docs/api.md#many-writers-on-one-branch), all to one branch.
The audit reads that branch. It must have each acknowledged call's commit, with the answer's `old_id` as its parent, no commit of
a refused call, and no call's commit twice. Merges with `on_current_tip` are not sent, and a refusal of these calls needs no cause.

In the scenarios `FAULTS` and `OPERATIONS`, one client keeps a repository of over 1,000 refs [busy](../docs/storage-format.md#merges-of-the-overlay). It moves or deletes 24
branches at a time through all front ends, and fetches commits that may have lost their last ref.

One client force-pushes a fork with a long retention period, may detach it, and deletes it and its parent. After up to 12 s each, it restores the
fork and then the ref, clones both results, and purges the fork. Another only clones with stock git and [static packs](../docs/static-packs.md).

### Audit

Each request is written to `seed-N/history.jsonl` before it is sent, and again with its response. After the last fault,
an audit clones every repository through restarted front ends, reads its ref log, and verifies its pool with each cache
size. It makes 150 ref updates, and reads each back at once from a front end that is being polled. It runs an export,
an import and a merge, and reads the feed to its end. It takes a last snapshot, restores that and a random earlier one into new
clusters, and clones the workload's repositories there. It ends with a search of the nodes' logs for errors.

The checker reads only the history. A seed also fails with fewer than 500 acknowledged pushes, 50 same-ref races or 50
verified clones. A failed seed keeps its cluster directory, with the nodes' logs.

A seed fixes the order, targets and lengths of the faults, but not the interleaving of requests.

## The faults and scenarios of the chaos run

Each fault is injected once per round, most for 3 to 7 s. The next starts after the cluster has recovered.

| Fault | What happens |
| --- | --- |
| `KILL_NODE`, `KILL_TWO_NODES`, `RESTART_CLUSTER` | SIGKILL to one or two storage nodes, or to every process |
| `PAUSE_NODE`, `PAUSE_FRONTEND` | SIGSTOP. A front end's pause can outlast its leases and the grace period. |
| `KILL_FRONTEND_IN_PUSH` | SIGKILL after a random number of a push's messages to and from storage |
| `WRONG_CLOCKS` | A storage node and a front end run for 12 s with wall clocks that are a minute, a day or a year ahead or behind. A Java agent adds the offset. |
| `PARTITION` | One storage node and one front end are cut off from the rest, so a former leader still has clients. |
| `ONE_WAY_PARTITION`, `RANDOM_LINKS` | One direction of a node's links, or changing random directions, are blocked. |
| `LOSE_QUORUM` | No storage node can reach another. The front ends reach them all. |
| `DELAY` | Up to 600 ms per message on the links of one or two nodes |
| `SLOW_NODE`, `SLOW_DISK` | A node runs a tenth of the time, or a Java agent adds 400 ms to each of its group commits. |
| `CUT_FROM_FRONTENDS` | A node reaches the other storage nodes but no front end, for 18 s. |
| `CORRUPT_REPLIES` | One node's chunks arrive with a flipped bit. |
| `FULL_DISK`, `WRITE_ERRORS` | `min_free_disk` exceeds the disk on one or two nodes; every file write fails on some or all. |
| `OLD_DISK`, `EMPTY_DISK`, `TRUNCATE_LOGS` | A node returns with an earlier copy of its `data_dir`, with none, or without the end of its newest files. |
| `TRUNCATE_FILES` | A node returns with any one file of each store, and one value file, cut to a random size. |
| `FLIP_CHUNK_BITS`, `FLIP_BITS` | A node returns with flipped bits in its chunks, or in a quarter of all its files too. |
| `OLD_DISK_ELECTION` | A rolled-back node and a node that missed the same writes can reach only each other and the front ends. |
| `LOSE_ONLY_REACHABLE_NODE` | The front ends reach only one node, which then loses its disk. |
| `REUSED_ADDRESS` | The address of a dead node leads to a second node, while the third zone's disks are full. The second node then loses its disk. |
| `DEAD_NODE` | A node stays down past the dead node timeout, and returns. |
| `REPLACE_NODE` | `add-node`, kills while tablets move, then `remove-node` of a live or dead node |
| `SPLIT_METADATA` | Splits six metadata tablets, with a kill among them. |
| `SPLIT_TABLETS` | Imports large files, and then small ones, until a tablet splits, then a kill. |

Blocked bytes are either delivered late or lost with their connection.

The other faults of a round overlap each other or tablet moves. Most draw their parts at random from three kinds, and start each
within 2.5 s. Only one node loses data. The history records each part.

- **Damage:** `OLD_DISK`, `EMPTY_DISK`, `FLIP_CHUNK_BITS`, `FLIP_BITS`, `TRUNCATE_LOGS`, `TRUNCATE_FILES`
- **Outage:** `KILL_NODE`, `KILL_TWO_NODES`, `PAUSE_NODE`, `FULL_DISK`, `WRITE_ERRORS`
- **Partition:** `PARTITION`, `ONE_WAY_PARTITION`, `RANDOM_LINKS`, `LOSE_QUORUM`, `DELAY`

| Fault | What happens |
| --- | --- |
| `DAMAGE_DURING_OUTAGE`, `DAMAGE_DURING_PARTITION`, `OUTAGE_DURING_PARTITION` | One fault of each of the two kinds |
| `LAST_GOOD_COPY_DOWN` | One node misses pushes, a second node's copies are corrupted, and the third stays down past the dead node timeout. |
| `FAULT_DURING_REPLACEMENT` | A fault of any kind starts when a node has been down for the dead node timeout. |
| `FAULTS_DURING_MOVES` | A fault of any kind follows an `add-node`, and another runs during the `remove-node` of the new node. |
| `LOSE_ZONE_DURING_MOVES` | The zone of a node that was just added is down for 18 s. No request may fail. |

A cluster has 12 storage node IDs. Once further rounds have used them up, the last two faults add no node.

`--scenario operations` runs `SPLIT_TABLETS` and these faults, on 6 storage nodes:

| Fault | What happens |
| --- | --- |
| `OVERLOAD` | 500 racing pushes and 1,500 listings overflow the queues of a front end whose storage links are blocked. |
| `KILL_FRONTENDS` | SIGKILL to a tenth of the front ends |
| `KILLS_DURING_MOVES` | Eleven kills, seconds apart, after an `add-node` and during a `remove-node` |
| `LOSE_NODE` | A node stays down until the others have 3 replicas of its tablets. |
| `LOSE_ZONE` | Every storage node of one zone is down for 18 s. |
| `ROLLING_RESTART` | SIGTERM and a restart of every process. A step takes up to 10 storage nodes of one zone, and a share of the front ends. |

### Other scenarios

| `--scenario` | What it does |
| --- | --- |
| `transports` | The default faults except `CORRUPT_REPLIES` and `WRONG_CLOCKS`, with HTTPS and mutual TLS. Text files have 8 KiB instead of 1 KiB, so thin packs get new deltas. Three more clients use only stock git, over SSH or HTTPS: a full clone, which asks for a [static pack](../docs/static-packs.md), and a push, or a clone with `blob:none`, `blob:limit`, `tree:0` or `tree:1` and then lazy fetches, also of other forks' blobs. It needs `ssh` and `ssh-keygen`. |
| `access` | The default faults except `WRONG_CLOCKS`, with a mock forge that approves each push, and nine more clients. Six make a public repository private, hide and protect a ref each, and fork and detach it. Meanwhile they send 33 requests that must be denied or filtered, through random front ends. Three clone over SSH before and after their key is deleted. It needs `ssh` and `ssh-keygen`, and fails with fewer than 500 such checks. |
| `stale_replica` | A node misses 100,000 objects and returns. Clones run throughout, and `verify` must then find no cell missing. |
| `corrupt_replica` | The same import, then `FLIP_CHUNK_BITS` and `FLIP_BITS` |
| `push_steps` | Kills a front end after 0, 1, 2 and so on messages of a push, until the push completes first |
| `load`, then `resume` | For a real power loss, which alone drops unsynced writes. Cut the power during `load`, with `--cluster-dir` on the affected disk and `--output-dir` on storage that keeps every write. `resume` restarts the cluster and audits it. |
| `attach` | Uses the running local cluster in `--cluster-dir`, of any size from 4 storage nodes, without proxies. It kills and pauses nodes, and runs `EMPTY_DISK`, `LOSE_NODE`, `LOSE_ZONE` and `ROLLING_RESTART`. It logs the time to regain 3 replicas. The cluster needs plain HTTP and a `dead_node_timeout` of 30 to 60 s. |
| `check` | Checks an existing history again |

## Other tests of the promises

| Test | Covers |
| --- | --- |
| `ChaosTest` (system-tests) | A chaos run with three faults, in every `bin/test` |
| `HistoryCheckerTest`, `RefusalCheckerTest`, `PackInspectorTest`, `CloneFilterTest`, `BrowseQueryTest`, `ExpectationTest` (chaos) | That the checker rejects bad histories, packs, clones, browse answers and answers to forbidden requests |
| `ConcurrentTagPushTest` (system-tests) | Stock git pushes 40 tags to two forks at once, and two clients create and delete 40 tags each |
| `RandomScheduleTest` (table-cluster) | The replication code under seeded, reproducible faults, with a simulated clock, network and disk |
| `CrashPointTest` (table-cluster) | A simulated crash of each node at each of its disk writes during a move and a split |
| `FullDiskSlowSuite` (table-cluster, not in CI) | A real `ENOSPC` |
| `IndexRebuildTest` (store) | An operator recovery at each step of a push |
| `InterleavingTest`, `DuplicateTest` (store) | Pushes, forks and deletes between the steps of maintenance; corrupt and colliding duplicates |

The chaos run does not cover a real `ENOSPC`, operator recovery, merge conflicts, a clock that jumps while its node runs, or the
REST endpoints that the workload above does not name. It checks access only for requests that start after a change of
settings or keys. Its tags all lead to commits. It kills nodes at random moments of a move or split, not at each step.
[Performance](../docs/performance.md) has latency under faults and goodput under overload.

## The load tests

**Fleet.** Popularity is Zipf with exponent 1, and the largest pool gets over half of the requests. Every repository has 2
commits of its own, and the 1,000 most popular have 50 more. The limits are those of the mix, except that the rate of full
clones must be 100 MB/s at p10.

**Busy.** The limits are those of the mix, with 1 s for a push.

| Requests | Shares |
| --- | --- |
| Pushes of 5,000 `--writers` (Zipf) | 20% create a branch, 50% advance one, 10% force one and 20% delete one. Pack sizes are log-normal, with a median of 2 KiB and a p99 of 64 KiB. |
| Pushes to the default branch | 5 per second at any load. A commit that is due during a push goes with the next one. |
| Fetches | 70% incremental, 22% depth-1 updates of a depth-1 clone, 7.5% single blobs and 0.5% new depth-1 clones. The first two are 1 to 1,000 commits behind (log-uniform). |

Polls and fetches list only the default branch. Each writer has a token that is limited to its own refs, and starts a run with
8 branches. These and its new branches start at the imported tip, 1,000 or more commits behind the default branch. A force push
that finds no commits of its own to replace counts as an advance. The other refs point to random commits, and never move.

**Writers.** Each pushes commits of 1 to 10 random files of 2 KiB (`--file-bytes`) to a branch of its own, with a limited token.

### Checks

| When | Check |
| --- | --- |
| Each answer | A list of refs has exactly the expected ones, and none is older than a push that was acknowledged before the request. A pack has the right trailer and exactly the expected number of objects. |
| After the last phase | Every ref that was pushed has its last acknowledged value, and a fetch of it returns all the objects that were pushed. |
| In the report | The same as for each answer, where one process reads what another pushes: the agents' clones, and the busy repository's default branch. A ref may be stale by `--clock-tolerance`, 100 ms. |

### The report

| Table, per phase | Shows |
| --- | --- |
| Time | The time and the CPU time beside the least that the hardware could need. The report's first paragraph says how that is counted. When half of the front ends, 90% and the last one gave their last answer. |
| Latency | Per kind of request: the hardware's limit, p50, p90, p99 and the slowest, from the scheduled arrival |
| Share of the machines' cores | Per role, from `/proc`. Below it, from the front ends' metrics, what their requests waited for. |
| Mean ms: all / slowest 1% | The step in which the slowest requests lost their time, and the front end, repository and second that most of them share |

The report says **the clients were a limit** if one started its threads over 10 ms late at p99, or dropped arrivals at
`--max-in-flight`, or if a driver's machine was over 85% busy, stolen time included. A cluster that stops answering also causes dropped arrivals.

## The scenarios of the benchmark

| `--scenarios` | Measures |
| --- | --- |
| `set-up` | Nothing: it imports, forks, diverges and ages the repositories, as any scenario that needs them does |
| `round-trip` | Stock git pushes through one front end and clones a fork through another, with a storage node killed; refs and `git fsck` are compared with the source |
| `import` | One push of the whole history; for git, plus the bitmap build |
| `duplicates` | A push of 500,000 objects that the pool holds into a stale fork, as they are and under rebased commits with other deltas |
| `fork` | Forks of a repository with 50,000 refs |
| `requests` | 1,000 polls, incremental fetches and small pushes from 8 clients |
| `small-repositories` | Every request kind on the small repositories |
| `clones` | Full, depth-1, single-branch and blobless clones of 12 forks by 4 clients, each after a push |
| `concurrent-clones` | 12 full clones of different forks at once, each after a push |
| `repeated-clone` | The same clone again, with nothing moving |
| `git-clone` | The wall time of `git clone --bare` |
| `ageing` | The aged pool against the same history pushed in bulk and compacted |
| `mix` | The highest sustained rate of the hosting mix, with a storage node down |
| `long-mix` | packtable's lowest rate from `mix`, lowered until it holds for 1,000 units. The result is the peak rate. |
| `faults` | The mix at peak rate while the busiest node of a healthy cluster is paused; then the node that was busiest meanwhile is killed, restarted stale and restarted empty |
| `sample-packs` | Nothing: a pack of each kind goes through `git index-pack --strict`, and its object IDs are compared |
| `cold-clones` | `concurrent-clones` through cold front ends; index keys read; peak memory |
| `clone-storm` | 12 full clones through cold front ends, and the p99 of the polls and pushes of the mix meanwhile, at 8.3 units/s or the last of `--rates` |
| `replay` | Stock git pushes the newest first-parent commits of `--replay-source` one by one, and a second clone fetches each. Every request meets a cold front end. |
| `frontend-restart` | The mix at the peak rate, from the moment when a restarted front end reports ready. A local cluster skips the front ends' warm-up unless you add `--cluster-option=--frontend-setting=warm_up_time=45s`. |
| `fixed-rates` | The mix at each of `--rates`, with a storage node down; the busiest node against the mean |
| `overload` | The mix at three times the peak rate, and then at the peak rate until the limits hold again |
| `gc` | Deleting the first repository and half of the forks, GC under load, and the disk space that it frees |
| `request-cost` | CPU and storage requests per request kind, in pools of each of `--cost-forks` forks |
| `concurrent-duplicates` | Six pushes of 500,000 duplicates into one pool at once; the busiest storage node against the mean |

[capacity.md](../docs/capacity.md) has the commands and results of the last two.

## The method of the benchmark

Each front end divides `--frontend-mebibytes` between its heap and its cache, as on a machine of that size. Nothing
enforces the limit, so `cold-clones` reports the peak resident memory. A scenario that imports the big history restarts
the cluster with a larger heap if it needs one, and restores the heap afterwards.

A **cold front end** has compiled code and empty caches. The benchmark makes one with `DELETE /cache`.

`--round-trip-millis` puts a proxy in front of each storage node, which delays all traffic between nodes. It therefore
models a cluster in which no two nodes share a zone. Clients reach both systems without a delay.

### The workload

**History.** The generator writes a mainline that merges topic branches, with renames, binaries, release tags and stable
branches. Its pack is ordered as git's own is, with the newest versions whole and a delta depth of at most 50. With `--objects 2000000`, seed 1
gives 2,000,044 objects, 244,795 commits and 183 refs in 474 MB, of which the tip snapshot is 65 MB.

**Repositories.** The big repository has 1,000 forks, each 50 commits ahead. There are 100 unrelated repositories of 500
to 5,000 objects. Popularity is Zipf with exponent 1, and every fourth of the top 400 ranks is a small repository. The
big pool is then aged by 100,000 small pushes. git receives the same commits in fewer pushes, and is repacked.

**Pushes** are thin packs of 5 to 50 new objects with deltas against the previous versions. Half go to the default
branch. Each branch edits files in 32 directories of its own.

**The hosting mix.** One unit is 1 full clone, 7 pushes, 10 depth-1 clones, 25 fetches from 1 to 50 commits behind, and
70 ref polls. Arrivals are Poisson and open-loop, and latency runs from the scheduled arrival. A quarter of the full
clones, and never fewer than 12, arrive in bursts of 12. Each request picks a front end at random and opens a new
connection. A rate is sustained if:

| | Limit |
| --- | --- |
| Wrong answers; refused or failed requests | none; under 0.1% |
| p99 of a poll; of a fetch or push; of a clone's first pack byte | 100 ms; 500 ms; 1 s |
| The slowest full clone | 100 MB/s |

Each repeat steps the rate up or down by 8% until it has a sustained run one step below a failed run. The first repeat
starts from `--search-from`, or else from the closed-loop throughput. A run lasts `--seconds`, and at least 48 units, so that
bursts are the same share of every system's load.

A fault's p99 is compared with the median of healthy runs before and after the faults, all of which must be within the
limits. Requests that arrive in the first 3 s after a fault count as failures if they fail, but not for the p99.

### Clients and checks

The clients send stock git's requests, protocol v2 for reads and v0 for pushes, but do not index what they receive.
They know every commit that was pushed, so they check each answer:

- An advertisement has exactly the expected refs, and no branch is older than the last push acknowledged before it.
- A pack has the right SHA-1 trailer and exactly the expected number of objects.

Except in the set-up, servers and clients are pinned to separate halves of the machine (`--server-cpus`, `--client-cpus`), the same for every
system. A system's CPU is the user and system time of all its processes, exited children and maintenance included.

### The peer

| | |
| --- | --- |
| HTTP | `git http-backend` behind two lighttpd processes per core, streaming, without authentication |
| Forks | Alternates to one pool repository, with a delta island per fork and the imported history as the core island |
| Indexes | Bitmaps with a lookup table, reverse index, commit-graph, multi-pack reuse |
| Serving | No delta search for a clone, and no bitmaps for an incremental fetch: each is faster than the default |
| Pushes | fsck, fsync of objects and refs, packs kept; no replication |
| Maintenance | After every 32 pushes to a repository: a commit-graph update, and a geometric repack or, in a fork, the cheaper `multi-pack-index repack` |
| `git with cache` | The same behind a Gitaly-style `uploadpack.packObjectsHook` cache of 8 GiB in memory |
| `JGit` | JGit's servlet on Jetty over the same repositories, for reads only. It ignores the bitmaps of an alternate, so use `--forks 0` to see it at its best. Its multi-pack index support is off, because it omitted objects from packs. No ratio uses it. |

Each ratio is against the better of `git` and `git with cache`. Polls, pushes and clones of a moved tip cannot hit the
cache, so only `git` runs them.

## The tests of the table

| Test | Checks |
| --- | --- |
| `ContentTableContract`, `MetadataTableContract` | The interfaces, on a real cluster and on the in-memory tables |
| `RandomScheduleTest` | The real node and client code on a simulated clock, network and disk, under 200 seeded fault schedules on 3 to 6 nodes, and 5 on 18. In 12 more, corruption, outages, full disks and zone losses overlap each other and moves. In 60 more, a few writes cause a checkpoint, an eviction and a snapshot, half of them at cluster version 3. In 40 more, slow and partly reachable nodes overlap the other faults. In 40 more, requested and automatic splits of metadata groups do. |
| `GroupSplitTest` | A crash of each node at each write of a split, with no failed request, and splits beside snapshots, recoveries and undetected losses, in the same simulation |
| `GrayFailureTest` | The p99 of each kind of request beside slow and partly reachable nodes, and that an overload or a relapse does not repeat elections, in the same simulation |
| `MetadataStorageTest` | A crash at each write of a snapshot's transfer, its import and a recovery, and a transfer beside 1,000 writes a second, in the same simulation |
| `OverlappingSnapshotTest` | Slow imports and transfers that overlap crashes, elections and the outdated checkpoints of a rollback, in the same simulation |
| `MetadataStateTest`, `LargePartitionTest` | The cells, their cache and their checkpoints on RocksDB, against a sorted map, and the heap of requests to a large partition |
| `MetadataScenarioTest`, `ContentScenarioTest`, `PlacementScenarioTest` | Chosen fault sequences in the same simulation |
| `ClusterIdentityTest`, `RestoredMachineTest`, `UpgradeTest` | Reused addresses, halted groups and the cluster version, in the same simulation |
| `LostTableFileTest` | A store that loses older writes and keeps newer ones, in the same simulation |
| `TruncatedStoreTest` | Each kind of file of a real RocksDB store, truncated or deleted |
| `BulkReadTest` | A corrupt copy, a killed node and a slow node during a bulk read, in the same simulation |
| `FrameCodecTest` | Every flipped bit of a frame |
| `LastGoodCopyTest`, `ZoneLossDuringMoveTest`, `FullNodeTest`, `TabletRecoveryTest`, `DamagedReplicaRecoveryTest`, `AddressChangeTest` | Moves beside a second fault, recoveries and new addresses, in the simulation |
| `CrashPointTest` | A crash of each node at each of its disk writes, during moves and splits |
| `LargeClusterTest` | Pings and anti-entropy on 30 simulated nodes |
| `RowRaceTest` | Two writers of one row, in the same simulation under 28 fault schedules |
| `FullDiskSlowSuite` | A real file system that fills up, mounted in a user namespace. It runs with `bin/test -Dtest='*SlowSuite'`, and not in CI. |
| `DiskFaultTest`, `TlsClusterTest` | Damaged files, TLS, changing credentials and node replacement, with real sockets and RocksDB |

The simulation's invariants are `NoStaleMetadataRead`, `OneWinnerPerCompareAndSwap`, `RejectedWriteHasNoEffect`, `CellsMatchTheirWrites`, `QueriesAgree`, `ReplicasAreEqual`, `NoAcknowledgedWriteLost`, `VersionsNeverFall`, `OnlyRecoveriesSkipVersions`, `RangesAreDisjoint`, `NoOrphanCells`, `NoViewLeaks`, `QuorumReadSeesAcknowledgedWrites`, `NoWrongValue`, `EveryReplicaEndsWithEveryCell`, `RecoversByItself`, `MovesFinish`, `SplitsFinish`, `EveryCallEnds`, `OnlyDocumentedFailures` and `NoNodeFailure`. It does not run Netty, RocksDB or value files. To run other seeds:

```
mvn test -pl table-cluster -am -Dtest=RandomScheduleTest -Dsimulation.seeds=201..2000
```

## The store simulation

| Choice | Values |
| --- | --- |
| Size | 1 to 3 front ends, 2 to 5 repository names, and about 50 operations |
| Operations | Push, the ref API with and without a source, fetch (full, incremental, shallow, deepening, filtered), clones with a static pack, reads of objects, history, size, ref log and events, create, fork, rename, settings, delete, restores of refs and repositories, purge, expiry, list, detach, compaction, GC, verify, backup packs, checks of grants by name, and reads of a pending push's quarantine. Automatic maintenance and the sweep run beside them. |
| Focus | One mechanism that most operations exercise: GC, names, detach, refs, a busy repository, batches of pushes, isolation, undo, or a random mix |
| Thresholds | Each `Threshold` is mostly tiny, and sometimes has its default. The grace period, the sweep interval and any retention period last seconds to minutes. |
| Timing | Each table call has a random latency, and some call sites are slow for the whole run. A held write is applied at the last instant at which its conditions hold. |
| Process faults | A thread or process pauses for up to a minute, a process crashes, a clock jumps, a cache is emptied, or a request is cancelled. |
| Table faults | A call is refused. A write with an unknown outcome is applied now, later or never. A content write or delete is partial. A read from one replica is stale or corrupt. |

### What is checked

After each metadata write, `Model` reads the affected repositories as a new front end would. Any change must be the one
that the writing operation asked for. That write is the operation's linearization point, so no search for an order is
needed.

| Promise | Check |
| --- | --- |
| P1 | An acknowledged operation has taken effect exactly once. Every live object has its chunks and an index cell, and the ref log has one entry for each push. |
| P2 | Everything that a ref or a live object reaches is live and readable. An object has one live number. GC removes only its candidates that no write has excluded. No chunk is deleted while it is referenced, or within the grace period after that. |
| P3 | Each stored and each served object has the content that a client created. A corrupt copy fails verification. |
| P4 | A ref changes only from the command's old ID, and moves backward only with permission. A read returns a state that existed during the request. |
| P5 | A refused operation never takes effect. Each rejection, "not found" and "name taken" had a cause during the request, and each 400 and 503 had the cause that its message names. Any unexpected exception or logged error is a violation. |
| Undo | What `RetentionModel` says is retained is live, listed and restorable, whatever the front ends' clocks. Nothing else can be restored. A repository expires neither early nor, without faults, over a minute late. |
| P6 | A request finds exactly the objects that the refs of its snapshot reach. A push can use only objects that it sent, or that the repository or its source reaches. |

A grant that was issued while another repository had a name never opens its current repository, even if the issuer's clock is as wrong
as the [margin](../docs/access.md#reused-names) allows, and the history has expired since.

After the faults end, every repository must accept a push, pass verify and serve an exact clone. Both before and after
those pushes, the event feed must have every applied change in order, under the name that the repository had then.
In some runs, automatic maintenance alone must first remove all garbage. At the end, a new front end asks every repository for each
static pack that was offered.

The simulation does not cover lost data and salvage, the off-heap cache, memory limits, or races between two calls to the
tables, since a thread is never preempted. Other tests do.
