# Figures of earlier releases

Measurements and test results that the manual gave up to release 0.3.0. Each names its build. [Performance](../docs/performance.md) has the current ones.

## The mix beside stock git, in development builds of 0.2.0

In the production configuration, packtable with 3 replicas takes **7.4 CPU seconds per unit of the hosting mix**. Tuned,
unreplicated stock git with a response cache took 25.7 in its best run, which had fewer forks, so packtable needs **0.29 of git's CPU**. The goal
of a sixth [is missed](#missed-goals-of-020). One unit is 1 full clone, 7 pushes, 10 depth-1 clones, 25 fetches and 70 ref polls.

Figures are the median and range of 3 runs, on virtual machines with 32 AMD EPYC cores and a loopback network. The clients
checked every advertisement, pack trailer and object count, and none was wrong. [benchmark.md](../docs/benchmark.md) describes
the workload and the tuning of git 2.56. A bold ratio misses its goal.

The figures of the production configuration, of a restarted front end and of the missed goals are from development builds of 0.2.0, and precede
the later optimizations. Unless a section says otherwise, the others are from builds of 0.4.0.

### The production configuration

The history has 8 million objects in 1.7 GB, from a seed that was not used for tuning. It has 1,000 forks and was aged by
20,000 pushes. Both systems serve HTTPS on 16 cores. packtable has 8 front ends of 4 GiB and 6 storage nodes, with mutual TLS.
One storage node is down during the mix.

```
run='bin/packtable-bench run --seed 5519 --ageing-pushes 20000 --grace-seconds 15'
$run --systems packtable --seconds 24 --rates 2 --scenarios concurrent-clones,fixed-rates,cold-clones
$run --systems git --warm-up-seconds 1 --scenarios concurrent-clones
$run --systems git-cached --warm-up-seconds 120 --seconds 40 --rates 0.4 --scenarios fixed-rates
```

| CPU seconds of all processes | packtable | git | Ratio | Goal |
| --- | --- | --- | --- | --- |
| One unit of the mix | 7.37 (6.96 to 7.70) | 31.7 (28.7 to 32.0) | **0.23** | 0.17 |
| One of 12 concurrent full clones | 3.35 (3.29 to 3.39) | 10.8 in each run | **0.31** | 0.2 |
| The same through cold front ends | 8.06 (7.87 to 9.25) | 10.8 | **0.75** | 0.4 |

The systems ran one after the other on the same machine. git's runs had only 16 units, and other work loaded the machine
during them, which probably raised its CPU time. The headline therefore uses git's 25.7 s from an earlier single run with
200 forks. git's wall times are left out for the same reason.

packtable kept the limits at 2 units per second in two of three runs of 48 units. No request failed. The 12 clones took 3.6 s,
and 6.4 s through cold front ends. The largest front end peaked at 3,830 MiB.

| Milliseconds at 2 units per second | p50 | p99 | Limit of p99 |
| --- | --- | --- | --- |
| Ref poll | 16 | 71 (61 to **111**) | 100 |
| Incremental fetch | 34 | 132 (108 to 187) | 500 |
| Small push | 64 | 205 (152 to 278) | 500 |
| First byte of a depth-1 clone | 93 | 403 (307 to 800) | 1,000 |
| First byte of a full clone | 64 | 205 (133 to 572) | 1,000 |

Only the first two rows have 1,000 samples per run.

## CPU per byte of a clone, 0.3.0 beside 87762dd2

Three concurrent clones of three pools of 2 million generated objects, with TLS on both hops, through 3 storage nodes on one machine
with 32 AMD EPYC cores. Each clone wants a new commit. Each cell has three alternating runs. [The journal](streamed-packs.md) has the method and the profile.

| CPU s per GB, all processes | Release 0.3.0 | Now | Ratio of the medians | Now, if an earlier pack had the same object count | Ratio | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| Full clone, uncached | 5.61, 6.34, 5.57 | 3.46, 3.53, 3.74 | **0.63** | 3.69, 3.33, 2.83 | **0.59** | 0.4 |
| Full clone, cached | 1.70, 1.56, 2.01 | 1.62, 1.83, 1.63 | **0.96** | 1.37, 1.14, 1.03 | **0.67** | 0.65 |
| Depth-1 clone, empty caches | 8.36, 7.86, 7.69 | 6.27, 5.20, 5.31 | **0.68** | 7.23, 4.52, 4.13 | **0.58** | 0.4 |

With an equal count, most of the pack [is not hashed again](../docs/architecture.md#fetch). That applied to 69% of the bytes of the hosting mix, and to 48% of those of depth-1
clones of consecutive commits of django/django. Otherwise SHA-1, TLS and the sockets alone exceed both goals for full clones. A pool that no compaction has rewritten since the upgrade to cluster version 4
took 4.8 uncached.

## A restarted front end, in a development build of 0.2.0

A front end reports ready once it has refilled its cache and compiled its code, which takes up to `warm_up_time`. With one of two
restarted, no request failed and the limits held. But in the next 6 s, the worst request kind's p99 was **2.8** (2.4 to 5.2)
times its earlier value, for a goal of 2.

```
bin/packtable-bench run --systems packtable --objects 1000000 --seed 6143 --forks 50 --ageing-pushes 0 \
    --small-repositories 5 --storage-nodes 3 --frontends 2 --cluster-option=--frontend-setting=warm_up_time=15s \
    --warm-up-seconds 12 --seconds 6 --rates 3 --scenarios frontend-restart
```

## Release 0.3.0 against 0.2.0

Commit 9a53a5a of 0.3.0 and release 0.2.0 ran this command alternately, three times each. A cell has one figure per run.

```
bin/packtable-bench run --systems packtable --objects 200000 --seed 6427 --forks 20 --ageing-pushes 300 --small-repositories 0 \
    --seconds 10 --warm-up-seconds 10 --rates 4 --scenarios requests,fixed-rates,cold-clones
```

| | 0.2.0 | 0.3.0 | Ratio of the medians |
| --- | --- | --- | --- |
| CPU per unit of the mix, s | 1.56, 1.49, 1.57 | 1.51, 1.60, 1.53 | 0.98 |
| Small push, p50, ms | 44.4, 34.3, 34.2 | 38.8, 35.9, 38.6 | 1.13 |
| One of 12 cold clones, time to the last byte, ms | 361, 416, 344 | 435, 335, 376 | 1.04 |
| One of 12 cold clones, CPU, ms | 433, 499, 414 | 526, 397, 451 | 1.04 |
| Disk bytes written per pushed byte, on one replica | 7.24, 7.23, 7.30 | 9.41, 9.72, 9.79 | 1.34 |

The runs are short, and the ranges overlap in every row but the last. Each write of 0.3.0
waits for a second sync, whose cost on a slow disk is not measured.

## Missed goals of 0.2.0

This profile of the mix shows where a unit's 7 CPU seconds go.

| Work | CPU seconds per unit |
| --- | --- |
| The SHA-1 trailer of each pack that is not an exact repeat | 1.6 |
| Socket writes | 1.2 |
| TLS encryption | 0.8 |
| Copying chunks from the cache into packets | 0.4 |
| Recording the offsets of delta bases | 0.4 |
| JIT compilation and garbage collection in front ends | 0.6 |
| The rest of the front ends: connections, planning, re-encoding and pushes | 1.5 |
| Storage nodes | 0.4 |

| Goal | Cause |
| --- | --- |
| CPU per unit and per clone | The first three rows are the floor of this design: 3.6 s, where the goal allows 4.3. The remainder is spread over many small costs. |
| Clones through cold front ends | Each front end receives, decrypts and hashes the whole pack for itself, as [measured above](../docs/performance.md#cpu-per-byte-of-a-clone). |
| Real commits over a slow network | A cold request makes its storage calls in sequence, and a push also waits for two replicas. |
| A restarted front end | Probably the code that its warm-up does not run: TLS, the table client and large packs. Its caches on the heap also start empty. |

## Fault tests of development builds of 0.3.0

These results are from development builds of 0.3.0, on one virtual machine with 32 cores and 64 GiB. Other tests shared it.
Twenty seeds take about an hour:

```sh
bin/packtable-bench chaos --output-dir local/chaos-20 --seed-count 20 --parallel 10 --base-port 6000 \
  --jvm-option=-Xmx256m --jvm-option=-XX:TieredStopAtLevel=1 --jvm-option=-XX:ActiveProcessorCount=4
```

| Run | Commit | Result |
| --- | --- | --- |
| The default faults | 497b61f | 19 of 20 seeds passed. In seed 63011, a client [abandoned a GC after 60 s](queued-major-compaction.md). No seed lost a write or got a wrong answer. |
| The same | 5dceac2 | 17 of 20 seeds passed. In the others, [a node hung at its start](rocksdb-record-type.md), clients abandoned GCs, and [a fault could not split a tablet](chaos-split-fault.md). |
| `operations`, `transports`, `access`, `stale_replica`, `corrupt_replica`, `push_steps` | bea355e | One seed each passed, with 1,322 to 54,796 operations. |
| The store simulation | 497b61f | 10,000 of 10,000 seeds passed. |
| A model tester's separate checker, on 14 seeds with 225 faults and 17,556 acknowledged writes | 497b61f | Every history was linearizable. It reported 9 failed requests: 2 clones beside a force push, which are a [known issue](../docs/known-issues.md), 4 reads with the `object_token` of a paused or killed front end, 2 refusals during a pause or partition, and a paused fetch whose ref was deleted and collected. |
| Power loss of every node under load | 4614c73 | 3 of 3 clusters passed, with 1,412 to 1,453 acknowledged pushes each. They shared one power loss, in which the machine's processes were killed and its disk dropped unsynced writes. |
| `attach --clients 2`, on 200 front ends and 60 storage nodes | 4614c73 | Passed: 70,578 operations, 10,230 acknowledged pushes and 9 faults. The cluster held 40,000 repositories, and served the hosting mix during the faults. [Capacity](#faults-and-repair-times) has the command. |
| A rolling upgrade of 5 storage nodes and 3 front ends from 0.2.0, a rollback, a second upgrade and the finalization | 9a53a5a | No request failed, and none of 5,803 pushes or their events was lost, beside clones, GC and compaction. Each front end got no traffic during its restart. |

The last run of 20 seeds with release 0.2.0 [passed 15](chaos-workload.md#what-it-found-after-the-fixes): four had a needless 503,
and one a repeated error in a log.

The checker has caught each of the bugs that were
[planted](history-checker.md#planted-bugs) to test it. Run against release 0.1.0, it
[finds four bugs](chaos-workload.md#what-it-finds-in-release-010) that the earlier workload missed.

## The API beside git 2.56

This command compares the API with git on 200 samples of each call. With git 2.56, on pallets/flask and
expressjs/express, every merge base, count, path log, last commit and merge was equal, and so were 399 of 400 blames.
On django/django, eclipse-jgit/jgit and git/git, 20 samples each of those calls, and of recursive trees, searches, diffs, batches
and filtered logs, were all equal.

```sh
TOKEN=$TOKEN bin/compare-api "$FRONTEND_URL" acme/app path/to/app.git
```

## Time and size of a backup

These figures are from one run on one 32-core AMD EPYC VM, which other jobs kept saturated. It ran 3 storage nodes, 2 front
ends and git 2.39. The 40,000 repositories were rails/rails with its pull requests (1.3 million objects, 55,000 refs),
29,999 diverged forks of it with about 640 refs each, and 10,000 small repositories. The first two backups ran beside an
offered load of 3,000 clones and 20,000 pushes per hour. The release was 0.2.0, whose `create` did not read earlier packs.

| Command | Time | Bytes |
| --- | --- | --- |
| First `create --jobs 16` | 28 s | 633 MB, of which 626 MB are packs. The pools stored 755 MB at the end of the run. |
| `create` after 1,000 pushes | 19 s | 6.2 MB more, for about 3.3 MB pushed, the load's pushes included |
| `verify` of three snapshots | 160 s | |
| `restore --jobs 32` | Stopped after 290 s, with all 10,001 pools and 18,210 repositories | The pools stored 698 MB by then. |
| `git bundle create --all` of one fork, for comparison | 15 to 22 s | 315 MB |

With this release, `create --jobs 16` after 1,000 pushes among 20,000 small repositories takes 4.6 s on an idle machine of that type. The
cluster's work and the command's heap grow with the members of the changed pools, so one push into a pool of many forks lists them all.
The command also reads every earlier file that it builds on: 27 s with 128 MiB of heap, for a million generated manifests in the page
cache. A snapshot that lists all repositories, `verify`, `prune` and `restore` need heap for every pool.

A restore takes about 20 ms per fork at that concurrency, so all 40,000 repositories would take about 12 minutes.

## Time of a migration, in a build of 0.2.0

These figures are from one run of the steps above on one 32-core AMD EPYC VM that other jobs shared, with 3 storage nodes
and git 2.39. The source was rails/rails with its pull requests (1.3 million objects) and 1,999 forks with alternates.
They took about 19 ref updates per second, 30% of them forced.

| Step | Time |
| --- | --- |
| First import, `--jobs 16` | 93 s |
| Catching up with about 500 changed repositories | 25 s and 18 s |
| The freeze of one repository, with `--only` | 2.5 to 2.8 s, in 7 samples |

## API and transfer times of commit 064b2ec

Each cell is **small / large**: 100,000 objects (28 MB), and 2,000,000 objects (474 MB). The command starts 3 storage nodes
and 4 front ends. These runs are of commit 064b2ec, on 16 of a machine's 32 AMD EPYC cores, while another run used the
rest. git 2.56 runs locally, with a warm page cache, a bitmap and a commit-graph.

Every time includes starting the client. `curl` takes 17 / 15 ms for `/healthz`, and git's quickest command takes 4 ms.

### Reads

These are medians of 3 runs, except for `tar.gz` and `zip`, which ran once. "Cold" is a front end's first call of that kind
for the repository, in the table's order, after a warm-up on another one.

| Read, in ms | Cold | Warm | git | git command |
| --- | --- | --- | --- | --- |
| Repository | 21 / 22 | 17 / 21 | 4 / 5 | `count-objects -v` |
| Refs | 21 / 26 | 22 / 20 | 6 / 7 | `for-each-ref --count=100` |
| Commit | 31 / 50 | 21 / 24 | 5 / 6 | `cat-file commit` |
| Log | 34 / 33 | 23 / 22 | 8 / 9 | `log -100` |
| Root tree | 22 / 25 | 19 / 22 | 5 / 5 | `ls-tree` |
| Deepest file | 36 / 41 | 22 / 24 | 5 / 6 | `cat-file blob` |
| Diff of 1 commit | 86 / 51 | 24 / 25 | 11 / 9 | `diff HEAD~ HEAD` |
| Diff of 406 / 453 files | 174 / 268 | 87 / 92 | 82 / 85 | `diff HEAD~50 HEAD` |
| `tar` | 109 / 1,981 | 47 / 1,208 | 64 / 875 | `archive` |
| `tar.gz` | | 626 / 8,398 | 471 / 7,979 | `archive` |
| `zip` | | 299 / 5,843 | 339 / 5,945 | `archive` |

Small cold reads are the slowest against git, at up to 8x. The first one loads the repository's reachability bitmap, each
directory level costs round trips and a whole chunk.

### Writes and listings

These are medians of 21 runs.

| Call, in ms | packtable, 3 replicas | git, `core.fsync=all` | git command |
| --- | --- | --- | --- |
| Create | 32 / 22 | 11 / 9 | `init --bare` |
| Fork | 36 / 26 | 21 / 29 | `clone --bare --shared` |
| Update a ref from `source` | 28 / 28 | 10 / 7 | `update-ref` |
| Read the ref log | 19 / 20 | 7 / 14 | `reflog --all` |
| Set the default branch | 30 / 20 | 8 / 4 | `symbolic-ref` |
| Delete a fork | 29 / 23 | 4 / 5 | `rm -r` |
| List repositories | 25 / 20 | | |
| Read, change or list SSH keys | 15 to 27 | | |

### Transfers and maintenance

These are single runs, except for the repeated `upload-pack`, which is a median of 3. A `packtable` command's time includes
starting its JVM. The large import shared a saturated machine with two other jobs.

| Transfer, in s | packtable | git | git command |
| --- | --- | --- | --- |
| `packtable import` | 3.1 / 33 | 2.2 / 48 | `push --mirror`, with `receive.fsckObjects` |
| `packtable export` | 2.5 / 35 | 1.4 / 34 | `clone --mirror file://` |
| SSH clone | 1.6 / 30 | 1.4 / 34 | The same, without SSH |
| SSH `upload-pack`, output discarded: first | 0.8 / 3.3 | | |
| The same, repeated | 0.5 / 1.5 | 0.13 / 1.5 | `upload-pack` into a pipe, without SSH |
| `detach` | 2.1 / 15 | 1.0 / 39 | `repack -adb` in a shared clone |
| `compact` | 1.6 / 7.6 | 1.0 / 39 | The same |
| `verify` | 1.8 / 15 | 1.9 / 69 | `fsck` |

## Capacity of release 0.1.0

The rest of this page was measured with release 0.1.0, without TLS, on histories of up to 474 MB.

### 260 processes

The commands of this section and the next need a checkout of release 0.3.0 or older. The [fleet workload](../docs/load-tests.md)
has replaced their scenarios.

```
PACKTABLE_BENCH_JAVA_OPTIONS='-Xmx5g -XX:SoftMaxHeapSize=3g' bin/packtable-bench run --systems packtable \
    --scenarios scale --storage-nodes 60 --frontends 200 --server-cpus 0-31 --client-cpus 0-31 --base-port 12000 \
    --cluster-option=--large-frontends=3 --frontend-mebibytes 180 --frontend-heap-mebibytes 100 --objects 2000000 --no-tls \
    --medium-pools 3 --forks 9974 --fork-commits 2 --ageing-pushes 0 \
    --warm-up-seconds 120 --seconds 12 --rates 0.83,1.66,8.3
```

This takes 10 minutes and 64 GiB; the cluster starts in 45 s, and the repositories are set up in 84 s. One history has 2
million objects and three have 200,000, each with 9,974 diverged forks. The other 100 repositories are small. Together
they store 1.2 GB, on 5.6 GB of disk. Three front ends have a 2 GiB heap, and 197 have 100 MiB, of which 33 MiB is cache.

Each column is one run of commit 71cfc56, with one storage node down. Latencies are p50 / p99 in milliseconds.

| Units per second | 0.83 | 1.66 | 8.3 | 8.3 through only the 3 large front ends |
| --- | --- | --- | --- | --- |
| Sustained | **yes** | no | **no** | **yes** |
| Units in the run | 100 | 100 | 100 | 400 |
| Ref poll | 18 / 45 | 22 / 144 | 2,130 / 18,700 | 6.8 / 39 |
| Incremental fetch | 57 / 147 | 76 / 550 | 5,990 / 25,500 | 17 / 70 |
| Small push | 85 / 249 | 124 / 881 | 10,200 / 34,600 | 28 / 99 |
| Depth-1 clone, first byte | 221 / 606 | 305 / 2,210 | 12,500 / 33,100 | 34 / 167 |
| Full clone, first byte | 490 / 858 | 520 / 2,470 | 18,700 / 34,200 | 19 / 63 |
| Slowest full clone, MB/s | 129 | 51 | 7 | 115 |
| Failed requests | 0 | 0 | 12%; the sampled ones were HTTP 503 | 0 |
| Cores used: front ends; storage nodes; clients | 12.3; 3.1; 1.0 | 20.7; 4.0; 1.9 | 25.2; 3.8; 2.0 | 11.4; 4.1; 8.5 |
| CPU of the busiest over the mean: front ends; storage nodes | 2.3; 2.0 | 2.3; 2.2 | 2.2; 1.7 | 1.0; 4.0 |

No answer was wrong, and no process exited. A run of 100 units has only 100 full clones and 700 pushes.

**The machine's CPU saturates first**, in the small front ends. A unit costs 13 to 18 CPU seconds through all 200, and 1.95
through the large ones. About 40% of the former is JIT compilation, since each small front end has served only a few
hundred requests. They also read and verify every byte of every clone. The storage nodes are far from their limit: at 8.3
units per second the busiest uses 0.3 cores.

| Footprint | Small front end | Storage node |
| --- | --- | --- |
| Proportional set size after the load, mean; largest | 169 MiB; 176 MiB | 140 MiB; 302 MiB |
| Threads | 20 to 39 | 29 to 32 |

All 260 processes together use 1.8 cores in the first 5 s without load.

### Faults and repair times

The [history checker](../docs/guarantees.md) ran on that cluster, at commit 902cd9a, while it served 0.83 units per second. Start
the load with the command above, but with `--scenarios steady-mix --rates 0.83 --seconds 30 --warm-up-seconds 60
--cluster-option=--storage-setting=dead_node_timeout=30s`. Once it has warmed up, run:

```
bin/packtable-bench chaos --scenario attach --clients 2 --cluster-dir local/bench/packtable
```

The run takes 9 minutes. It found **no violation** in 61,754 operations with 10,182 acknowledged pushes and 9 faults.

| Fault | Time from the fault until every tablet had 3 replicas |
| --- | --- |
| A node restarted with an emptied disk | 16 s |
| A node with 76 MB lost for good | 36 s, of which 30 s is `dead_node_timeout` |
| A zone of 20 nodes killed, and restarted within 43 s | 48 s |
| A rolling restart of all 260 processes, which took 198 s | 202 s |

With so little data per node, these times measure detection and start-up. Copying adds at least 10 s per GB.

The final `verify` repaired nothing. One that runs while a node catches up or a tablet moves can report repaired copies,
because it counts the cells that the new replica has not copied yet.

### Cost against the cluster's size

The tables give the CPU time of all processes per request, in milliseconds, with 32 closed-loop clients: the median and range
of 3 runs. It includes idle work and JIT compilation. The goal is a ratio of at most 1.25. The figures are from a
development build.

```
bin/packtable-bench run --systems packtable --scenarios request-cost --objects 200000 --seed 100001 --fork-commits 2 \
    --frontends 3 --cluster-option=--large-frontends=2 --frontend-heap-mebibytes 2048 --no-tls --grace-seconds 15 \
    --cluster-option=--jvm-option=-XX:-UseDynamicNumberOfCompilerThreads --server-cpus CPUS --client-cpus CPUS OPTIONS
```

### Forks

**Cost is flat from 500 to 50,000 forks.** Both pools have 500 active forks, in one cluster on 10 cores
(`--cost-forks 500,50000 --warm-up-seconds 160 --seconds 10`).

| Forks in the pool | 500 | 50,000 | Ratio |
| --- | --- | --- | --- |
| Ref poll | 0.58 (0.55 to 0.59) | 0.58 (0.58 to 0.59) | 1.01 |
| Incremental fetch | 1.44 (1.43 to 1.45) | 1.53 (1.45 to 1.57) | 1.06 |
| Depth-1 clone | 5.7 (5.6 to 6.2) | 5.5 (5.4 to 5.8) | 0.96 |
| Full clone | 40 (38 to 56) | 40 (37 to 52) | 1.01 |
| Small push | 14.4 (12.7 to 18.4) | 15.0 (12.9 to 15.9) | 1.05 |

### Storage nodes

**On 32 cores, reads are flat from 6 to 60 nodes. Pushes are not** (`--cost-forks 500 --warm-up-seconds 88 --seconds 6
--storage-nodes N`). Pairs of figures are for 6 and for 60 nodes.

| Storage nodes | 6 | 60 | Ratio | Of that, compilation | Of that, storage nodes | Storage requests |
| --- | --- | --- | --- | --- | --- | --- |
| Ref poll | 0.68 (0.68 to 0.69) | 0.64 (0.63 to 0.66) | 0.94 | 0.00; 0.02 | 0.06; 0.10 | 1.0; 1.0 |
| Incremental fetch | 1.47 (1.46 to 1.55) | 1.41 (1.40 to 1.41) | 0.96 | 0.01; 0.02 | 0.11; 0.16 | 2.0; 2.0 |
| Depth-1 clone | 6.4 (6.4 to 7.2) | 6.5 (6.3 to 6.6) | 1.02 | 0.05; 0.26 | 0.39; 0.93 | 2.0; 2.0 |
| Full clone | 38 (35 to 40) | 45 (41 to 48) | 1.18 | 3.1; 4.8 | 2.0; 9.9 | 2.0; 2.3 |
| Small push | 15.4 (13.7 to 24.2) | 27.7 (22.2 to 28.7) | **1.80** | 0.4; 4.2 | 5.6; 15.3 | 15.1; 18.3 |

The same clusters on 11 cores each had a longer warm-up (`--warm-up-seconds 340 --seconds 15`). They serve fewer requests,
so their fixed costs weigh more.

| Storage nodes | 6 | 60 | Ratio | Of that, compilation | Of that, storage nodes |
| --- | --- | --- | --- | --- | --- |
| Ref poll | 0.54 (0.53 to 0.55) | 0.62 (0.61 to 0.63) | 1.13 | 0.00; 0.01 | 0.05; 0.11 |
| Incremental fetch | 1.35 (1.27 to 1.36) | 1.65 (1.64 to 1.66) | 1.22 | 0.00; 0.09 | 0.10; 0.29 |
| Depth-1 clone | 6.0 (5.9 to 6.4) | 7.5 (7.4 to 7.8) | 1.25 | 0.04; 0.81 | 0.40; 2.04 |
| Full clone | 34 (33 to 37) | 45 (44 to 46) | **1.33** | 2.4; 5.3 | 2.5; 11.8 |
| Small push | 14.8 (13.5 to 15.2) | 22.3 (16.1 to 28.1) | **1.51** | 0.1; 2.0 | 5.9; 13.5 |

Without load, the clusters use 0.1 and 0.6 to 0.8 cores. Without compilation, a push's ratio is 1.32 on 32 cores and 1.38 on
11. Each of 60 nodes gets a tenth of the chunk writes, so fewer of them share a thread wake-up or an fsync.

### Index load of duplicate pushes

```
bin/packtable-bench run --systems packtable --scenarios concurrent-duplicates --no-tls --objects 700000 --storage-nodes 60 \
    --frontends 4 --cluster-option=--large-frontends=3 --server-cpus 0-31 --client-cpus 0-31 --repeats 1
```

Six concurrent pushes of 505,114 duplicates into one pool take 7.5 s (5.6 to 8.6). The table has 6 runs on new clusters, 3 each
of 7f315eb and e7e2632. The goal is that no node has over 3 times the mean index load.

| Load | All 60 nodes | Busiest node over the mean |
| --- | --- | --- |
| Bytes served: local indexes, object-index rows and data | 480 to 650 MB | 1.8 (1.5 to 1.9) |
| Storage requests of all kinds | 30,100 to 31,700 | 1.3 (1.2 to 1.4) |
| CPU time | 35 to 42 s | 1.9 (1.4 to 2.1) |
| Object-index rows alone | 5,400 to 10,700 | **46** (30 to 60) |

The goal holds for a node's whole load, and not for object-index rows alone. A large push finds its duplicates by scanning
the pool's local indexes, which are chunks, and so are spread over all nodes by their hashes. It reads object-index rows only
for objects outside its pack, at most 0.4% as many as it has duplicates. A pool's rows are adjacent, and stay on 3 nodes
until their tablet [splits](../docs/replicated-table.md#placement).

### Extrapolation: 1,000 front ends, 300 storage nodes, 1 million repositories

**This size has not been run.** The table scales the figures of the 260 processes linearly, to 40 units per second.

| | Estimate |
| --- | --- |
| CPU in use | 56 cores on front ends and 20 on storage nodes with warm caches; 320 and 120 with none |
| Network | Up to 320 Gbit/s to clients |
| Connections | 600 per front end, and over 2,000 per storage node; raise the limit of open files |
| Tablets | 1,225 at first. The placement leader pings 300 nodes each second. |
| Metadata | 400 MB, or 17 MB per Raft group, on disk |

## Sizing, from builds of 0.2.0

| Resource | Provide | Measured |
| --- | --- | --- |
| Front-end CPU | 8 cores per unit per second | 6.9 CPU s per unit, with TLS and with caches that hold the busy pool |
| Front-end memory | 1.8 times the stored size of the busy pools, and at least 1 GiB | With 4 GiB, the chunk cache has 2.2 GiB. A front end that held a 1.74 GB pack and 1,000 forks peaked at 3,830 MiB. |
| Front-end heap | The default is 30% of the memory. With 4 GiB, one push can have [about 16 million objects](../docs/limits.md#memory-of-a-push). | |
| Storage CPU | 1 core per unit per second | 0.5 CPU s per unit if the front ends' caches hold the busy pool |
| Storage disk, over all nodes | 5 times the packed size of each pool, plus 3 times the largest pool for compaction, plus `min_free_disk` per node | A pack of 1.74 GB took 2.9 GB per replica. Of that, the object index takes about 62 bytes per object. |
| Storage memory | 2 GiB of heap and 2 GiB more, and the rest as page cache. The default heap is a quarter of the memory, so below 8 GiB set [`-Xmx2g`](../docs/configuration.md#environment). | Metadata, including the [event feed](../docs/events.md), is on disk, and [its cache is bounded](../docs/replicated-table.md#cells-checkpoints-and-snapshots). Only the content store's filters grow with the data, by 10 bits per object. |
| Network | 32 Gbit/s per unit per second from the front ends, and as much again into them for what they do not cache | A unit is up to 4 GB of packs. Without the `fq` queueing discipline, BBR paces with timers, and a send took half as much CPU again as with CUBIC. |

The measurements are from builds of 0.2.0, in the [production configuration](../docs/benchmark.md), whose largest history has 1.74 GB. Most of a
unit's cost is proportional to its bytes, so scale them by the size of your busy repositories.
