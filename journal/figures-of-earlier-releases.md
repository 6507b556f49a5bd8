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
| `attach --clients 2`, on 200 front ends and 60 storage nodes | 4614c73 | Passed: 70,578 operations, 10,230 acknowledged pushes and 9 faults. The cluster held 40,000 repositories, and served the hosting mix during the faults. [Capacity](../docs/capacity.md#faults-and-repair-times) has the command. |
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
