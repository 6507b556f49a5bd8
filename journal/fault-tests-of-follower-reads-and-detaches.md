# Fault tests of follower reads, paced batches and detaches

A model that had not written the code read it for races, and ran it under faults. All runs shared 8 cores with builds and other tests, at a load average of 40 to 150.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| A detach could succeed with a copy that had no refs. | Reading | Fixed |
| [Hot tablets never stopped moving](index-load.md#moves-that-never-ended) under a fluctuating load. | A chaos seed's logs, then a simulation | Fixed |
| A clone that races with the creation of a SHA-256 repository can get "mismatched object format". | Chaos seed 73110 | Fixed: `ls-refs` then answers "not found", which was true when the command began. A 404 for the capabilities would tell a former owner's token that its name is in use. |
| A GC on request took over 60 s. | Chaos seed 73101 | Open, and [known](queued-major-compaction.md#still-open) |

**The detach.** It checked for a recovery of the new pool's tablet only since its last read of the copy. A recovery before that read could undo the pushed refs, and the move
then replaced the repository by the empty copy. Later rounds widen that window, since they no longer compare all refs. Now any recovery of the copy since its creation, or of
the source between rounds, refuses the detach. A first test rolled back the whole table and passed without the fix, because that also fails the move.
`DetachRecoveryTest` gives the copy a tablet of its own. The store simulation has no lossy recoveries, so it could not find this.

**The format.** Protocol v2 announces SHA-1 for a missing repository, and leaves the error to the next command. If a SHA-256 repository gets the name in between, that command
has the wrong format. Nothing is served, and a second attempt works. The chaos checker still counts it as a violation, as it did once in 128,000 SHA-256 operations.

**The GC.** On the saturated machine, the clients' maintenance requests for two pools arrived faster than they ended, and a dozen took 60 s around that time. The request used
0.2 s of CPU in 437 round trips, which suggests polling for the pool's major lease. That lease has no queue.

Reading found no fault in follower reads, merged reads, the write window, batches, unread chunks or the lease of overlay merges. Of the migration from cluster version 2, only the journal was read.

## Runs

| Run | Result |
| --- | --- |
| Chaos seed 73101, SHA-1, all faults | 109,115 operations and 10,090 acknowledged pushes. It failed only for the GC above. |
| Seed 73104, SHA-256, all faults | Passed, with 105,011 operations and 9,850 pushes. |
| Seed 73107, SHA-1, 12 kinds of faults: pauses, partitions, old and empty disks, splits and moves | Passed, with 23,992 operations. |
| Seed 73110, SHA-256, 11 such kinds | 22,627 operations. It failed only for the format above. |
| 256 writers for 60 s with TLS, and SIGKILL to a storage node after 31 s | None of 17,167 pushes failed. Stock git cloned all 256 tips and 17,167 commits, and `git fsck --strict --full` passed. |
| A rolling upgrade from 0.3.0, a rollback, a second upgrade and the finalization, twice | None of 1,764 and 1,982 pushes or of the API calls failed, and events and backups were exact. One clone failed beside a force push, which is [known](replaced-tips.md). With no retention, deleting everything left no chunk or index cell. |
| 32 API writers that replace their branches, for 90 s, with 5,000 object numbers | 4,630 updates through 8 pools, none refused, and the slowest took 5.6 s. The retained history never fitted, and was dropped with a warning. |
| The same at 25 updates a second, with 12,000 numbers, no retention and a fork every 3 s | 12 of 2,232 updates got a 503: a repository with forks that is not busy moves only once the numbers are used up. |
| 256 writers of 100-byte files, in alternating phases of 15 s alone and beside forks and clones | 1,770, **2,080**, 2,220, **1,980** and 2,670 pushes a second. All 17 forks succeeded, in 0.4 to 1.2 s. |

Against the mean of its neighbours, one phase with forks gained 4% and the other lost 19%. The drift between phases is as large, so this does not show that forks cost at most a fifth.

## Checks that had changed

| Check | Verdict |
| --- | --- |
| `NameGrantOperation` excused a refusal if the name had been free at any time during the request. | Too wide. Now the repository must have lost the name, a history period ago or beside a clock jump. |
| The simulation's last attempts waited 1 s after any failure if numbers were few. | Too wide. Now only after the refusal of an exhausted pool. |
| The test of hot tablets counted hosts, and no longer splits. | A needless split passed. Now there must be none. On 6 nodes a load that can spread got 5 splits, where the limit of two hot tablets per node implies 3. |
| `ClusterClockTest` no longer checked that the estimate advances in an outage. | Restored |
| Both `RefusalChecker`s accept a new refusal: an overloaded pool, and a static pack that is gone. | As strict: each needs a recorded cause. |
| The simulation accepts the deletion of a pool as the cause of a static pack's end. | Weaker, for a [known issue](../docs/known-issues.md). Left so. |
| Tests of cluster version 2 were deleted with their code. | `EventConsumer` became stricter, since no event is optional. |

## What remains

- Give the waiters for a major lease a queue, and let one run answer all equal requests that preceded it.
- Add lossy recoveries to the store simulation.
- Measure forks and clones beside writers on idle machines.
