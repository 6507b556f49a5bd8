# Fault tests before release 0.4.0

The question for more machines: do new seeds of the simulations and of the chaos run pass, and does a cluster survive a real power loss? The runs used seven virtual
machines of 8 cores for an hour. 10,000 store simulation seeds take 3 to 5 minutes on one of them.

## Bugs of the product

The store simulation found all seven. None lost a push or served a wrong byte. Each has a direct test, and each seed passes on its own commit with only the fixes added,
except 238701, which was not replayed.

| Finding | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A retained repository was not listed. | 201066, 210008, 213044, 217953 | Concurrent deletions share one pointer, and the loser's had an earlier purge time. | The listing takes the time from the record. |
| Expired history stayed stored until the next GC. | 206360, 217363 | A GC that had outlasted its lease expired a bucket of objects that were newer than its snapshot. | That write requests another GC. |
| `gc` succeeded, and kept a detached repository's objects. | 220578 | The write that discards the source conflicted with the sweep, and was not repeated. | It is retried. |
| Retention ended early. | 306225, 326289 | A log record has the time at which its push was prepared. One that committed 8 s later seemed expired, which ended the scan and dropped all older buckets. | It gets the time of the retained record or bucket before it. |
| A restore was rejected beside a detach. | 238701 | It read the current ref log of a pool that the repository had left. | It follows the detach, for one more read. |
| A deleted repository could not be restored, at the first attempt. | 436446, 490014 | A detach redirected the ID and removed its pointer between the two reads. | If it finds nothing, the restore reads the ID again. |
| A fetch failed with an internal error. | 243178, 278014, 339354 | Its plan was made after a relocation, and compared the trees of client commits that had died. | Every such plan drops them. |

The scan of the log looks past 16 KiB of expired records. Behind more delayed records than that, retention can still end early, by at most their delay.

## Checks that were wrong

| Check | Evidence | Change |
| --- | --- | --- |
| The audit's end of the event feed | After the first power loss, seed 81061 "lacked" 271 events. The audit had stopped after three pages with only events of the unrecorded shared branch. A second audit of that cluster found every event. | A page counts as empty only if it has no event at all. |
| The errors of stock git | In `transports` with SHA-256, 20 lazy fetches from just deleted repositories printed "mismatched algorithms", since protocol v2 announces SHA-1 for a missing one. | That counts as "not found", so the repository must have been absent. The manual names the message. |
| "Automatic maintenance never removes" | In seeds 212345 and 328012, sweeps with batches of 15 keys and of 1 key were still deleting after 30 intervals. Both end without garbage. | An interval that frees 32 chunks is no failed attempt. This allows more time than before, but no leak. |
| The table simulation's fault model | Seed 31509 read without an acknowledged write. It had replaced a machine and, before that started, given it an old disk, while the only peer with the later watermark was down. [The guarantees](../docs/guarantees.md) exclude that. | That combination is not injected. A node could refuse a store that is newer than an empty watermark; that was not tried. |

## Runs

| Run | Result |
| --- | --- |
| Store simulation, 92,000 new seeds while the first five fixes were made | 14 failed: 12 for the bugs above, and 2 for the check. |
| 70,000 with those five | Only 278014 failed. |
| 90,000 with all but the fix for the redirected ID | Only 436446 and 490014 failed. |
| Table simulation, seeds 30001 to 32000 in five tests | Only seed 31509 failed, in one test. |
| Chaos, all faults: 81041, 81042, 81051 and 81052, two on each machine, before the fixes | Passed, in 24 to 32 minutes at a load average of 80, with 10,700 to 15,000 acknowledged pushes each |
| The same with the lease queue: 82001, 82011, 84002 and 84012, one on each machine | Passed, in 18 to 20 minutes, with 19,200 to 23,100 pushes each |
| `operations` three times; `access`, `stale_replica`, `corrupt_replica` and `push_steps` once | Passed |
| `transports` | With SHA-256, 83061 failed for git's error above, and 85012 passed with the corrected check and 12 kinds of faults. With SHA-1, 85031 passed. |
| Power loss after 4 minutes of load: 81061 and 81062, before the fixes | 81062 passed. 81061 failed for the audit's check above. |
| Power loss after 5 minutes: 85061 and 85062, with 3 and 4 storage nodes | Passed, with 4,174 and 3,884 acknowledged pushes |

Half of the full runs and of the power losses used SHA-256. Eleven more seeds were stopped after 5 or 14 minutes, since nine of them shared a machine with two others and would have taken an hour.

## The release candidate

Each check ran once on d44eecab, the last change to the product, with seeds that had never been used.

| Run | Result |
| --- | --- |
| Chaos, all faults: seeds 90001 to 90020, 11 with SHA-256, each on its own machine of 8 cores | All passed, in 17 to 28 minutes. They had 940 faults, 3.3 million operations, 385,487 acknowledged pushes and 333,215 verified clones. |
| Power loss after 2 minutes of load: 91001 and 91002, one with SHA-256 | Both passed, with 1,090 and 1,020 acknowledged pushes. |
| Store simulation, seeds 600001 to 610000 | **Seed 604975 failed.** Nothing was lost, and no data was wrong. |

In that seed a fetch was cancelled, and its repository and pool were deleted. The pack writer takes every `UnavailableException` for a possible relocation, and so read the pool, and reported "pool was deleted"
instead of "the request was cancelled". The checker allows that error only after the grace period. With `|| RequestCancellation.isCancelled()` in the first condition of `Relocation.planRemainder`, the seed passes.
That line is not in the release. Only the text of an error to a departed client differs, and a change to the product would have voided the other checks. The check and the seed are unchanged.

## What remains

- The last bug first appeared after about 200,000 store seeds, so rarer ones probably remain. Five of the seven were in undo.
- A static pack's URL can still give 404 after a detach. Keeping the empty pool for a grace period needs a stored time.
- A request that has outlasted the grace period can log "cannot count references; run verify" for history that GC has rightly removed.
- A release of a lease that fails in an outage is not repeated, so the next maintenance request waits up to 15 s.
