# The store simulation

[The manual](../docs/simulation.md) describes the simulation. This file records its decisions and findings.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Threads | Virtual threads that hand over to each other, with one seed per core in one JVM | One JVM per core repeats the JIT's work. One JVM needs a store without static state: a static semaphore in `PackReader` made results differ between runs, and moved into `MemoryBudget`. |
| Order of operations | The model reads the repositories after each metadata write, and attributes a change to the operation that wrote. | A search for a linearization is slower, and reports a bug long after its cause. |
| Clients | A small object model and pack codec | JGit's in-memory repositories, which were expected to cost more than the store. This was not measured. |
| Cache eviction | Whole caches are cleared. | Small Caffeine caches, whose admission policy draws from a global random source |
| Errors in background tasks | A line logged at the ERROR level is a violation. | A hook in `StoreRuntime`, which each new `catch` would have to call |

## Bugs found

None of them lost an object or a ref. Each has a direct test that failed before the fix.

| Bug | Found in | Test |
| --- | --- | --- |
| A push with a source was rejected as unconnected if its tip was already in the pool, and had a parent that only the source reached. | 1 of the first 100 seeds | `PushFromSourceTest` |
| A tree walk that outlasted GC and the sweep reported a damaged index, and asked for verify. It is now told to retry. History queries had the same code. | 4 of 20,000 | `SweeperTest.treeWalkThatOutlastsItsIndexCellsIsToldToRetry` |
| A large push failed with a `NullPointerException` in the same situation. | 9 of 20,000 | `SweeperTest.largePushThatOutlastsItsParentIsRejected` |
| A detach that the sweep had fenced went on copying. The copy had the source's settings by then, so a forced update ended the detach as an invalid request. | 2 of 20,000 | `DetacherTest.cancelledDetachDoesNotCopyAForcedUpdate` |
| A complete push, or the copy of a cancelled detach, was rejected as unconnected after the sweep had deleted index cells of its snapshot. It is now told to retry. | 3 of about 20,000, after the changes below | `SweeperTest.completePushThatOutlastsSomeIndexCellsIsNotRejected` |
| The thin pack of such a detach was called invalid, since its delta base had no index cell any more. | 2 of about 26,000 | `SweeperTest.thinPackForADeletedPoolIsNotCalledInvalid` |
| The event feed withheld acknowledged changes. A slow writer replaced the mark of a renamed repository with one that had its former name, and after a detach neither that name nor the former member ID led to it. A mark is now keyed by its value. | 2 of about 50,000 | `EventFeedTest.slowPushDoesNotHideARenamedAndDetachedRepository` |
| A push with a pack and a source failed with an internal error if GC had removed its delta base. Only retries checked for that, but such a push reads a new snapshot before its first attempt. | 1 of 100,000, in a second run after other changes had shifted the schedules | `PushRetryTest.pushWithASourceIsRejectedIfGcRemovedItsDeltaBase` |

At first the model allowed two other findings, which were fixed later ([one](swept-index-cells.md), [two](thin-base-in-pack.md)). A request that outlasts the grace period can miss an object that its repository has
lost since the snapshot. A thin pack can be rejected if the repository loses a delta base during the push, even though
the pack holds that base too.

## Planted bugs

The first workload was one random mix of all operations. It was tested with 71 changes that each remove a condition,
fence, rescue or isolation check, and 1,500 seeds found 61. Three changes followed:

- Each run has a focus.
- A held write is applied at the last instant at which its conditions hold. A plain pause mostly ended after an epoch
  change, which hid the missing condition.
- The model checks the rules of GC and of the write floor, and not only the loss that they prevent. A fork without a
  rescue loses data only after eight steps in one order.

| Planted bug | Failing seeds before | After |
| --- | --- | --- |
| A retried push reuses its ref layer after renumbering (release 0.1.0) | 14 of 58 | 20 of 489 |
| The same, without the last check of ref targets | 13 of 93 | 21 of 493 |
| A retried push merges fresh refs with a stale graph (0.1.0) | 12 of 526 | 7 of 1,000 |
| The sweep gives an absent pool an infinite floor (0.1.0) | 12 of 1,116 | 20 of 854 |
| A listing does not follow a detach (0.1.0) | 12 of 1,463 | 20 of 639 |
| A fork records no rescue | 0 of 1,500 | 3 of 1,000 |
| GC omits its second mark | 3 of 1,500 | 20 of 773 |
| A name is fenced without a condition | 1 of 1,500 | 20 of 444 |
| Ref name conflicts are not checked again after a rejection | 0 of 1,500 | 1 of 1,000 |
| A compaction is published although its delta base has died | 0 of 1,500 | 0 of 1,000 |
| A detach writes the copy's record without its fence | 0 of 1,500 | 0 of 1,000 |

Four misses of the first workload were not run again: three more conditions in `Detacher`, and the overlap test in
`StagedRefs.isApplicableTo`.

Four more bugs were then written without sight of the simulation, and each ran with 1,000 seeds.

| Bug | Failing seeds |
| --- | --- |
| GC ignores a rescue that follows its last read | 34 |
| The sweep does not read the references again after it raises the floor | 35 |
| A compaction drops a dead delta base of another segment | 28 |
| A push can name any live object of the pool | 0 |

The last one was missed. The first guess, that the workload had too few such pushes, was wrong: more of them also gave 0
of 1,000. The check could not fail. It permitted whatever the repository had reached during the push, and that included
the state that the push itself had just caused. Without that state, 15 of the first 100 seeds find the bug. Two earlier
misses had pointed to the same hole, and were taken for rare races: a push from a source that had become private, and a
duplicate commit that counted as connected.

## The long run

With all fixes above, the seeds 1 to 100,000 passed in 169 s, on 32 AMD EPYC cores with a 20 GiB heap and the parallel
collector. The rarest `RarePath`, a reused ref layer, ran 6,417 times.

## Quarantines and refusals

The first run that read a pending push's objects failed or looped in 42 of its first 155 seeds. `QuarantinedPack` computed offsets
from the default chunk size, so only a smaller `CHUNK_BYTES` exposed it.

Every 503 used to count as justified. `RefusalChecker` now requires the cause that the message names, and rejects a message that
it does not know.
