# Checking the promises from a recorded history

## Problem

The store and the table have their own tests, written with the same assumptions as the code. The promises needed a check
that sees only what clients see, on real processes. Its author wrote none of the servers.

## Decisions

**One linearizable object per repository name, not one register per ref.** A register per ref is the usual choice and is
cheaper to search. It cannot say that a listing is one instant, that a REST update of several refs is atomic, that a fork
is a snapshot, or that "not found" was true. With the whole ref map as the state, isolation also becomes exact: a served
object is a read with the precondition "the refs reach it", and "not our ref" is the opposite. Two of the faults below,
the rename and the detach, are about the repository and not about any one ref. The search stays small because nearly every pushed value is
unique, and reads are ordered greedily. The per-ref design was not built.

**Packs are checked without a model of their content.** The client hashes each object and walks from the wants. What is
missing, left over or both is the outcome. The history then needs no object lists, and a new process can audit a cluster
after a power loss has killed the old one.

**No fault switches in the servers.** Links go through TCP proxies, which `cluster.dial_overrides` allows. "Each step of a
push" is each count of socket reads between a front end and storage: 36 at the time. A full disk is approximated twice, by
`min_free_disk` and by a file size limit of zero; neither is a real `ENOSPC`. SIGKILL keeps the page cache, so only a real
power loss drops unsynced writes, and that is a separate scenario.

## Faults that it found

| Symptom | Cause | Frequency |
| --- | --- | --- |
| A push to the old name was applied after a rename had been acknowledged. Grants are by name. | A push's retry followed the repository's ID and ignored its name. | 3 of the first 3 long runs; needs no fault |
| `verify` reported lost objects that later clones read. | It outlived the grace period, and took the deleted chunks of a replaced segment for loss. | 7 of 8 seeds |
| A push was told that an existing repository was not found. | A detach had removed the old record that the push was following. | 6 of 6 seeds |
| A node never became ready again, and one Raft group stayed on two replicas. | The node was removed while down, and added again under the same endpoint. It then replayed its own removal and terminated. | 1 of 8 seeds |
| `verify` failed with "data loss", and no other request did. | From reading: a replaced cell was deleted between the check and the copy of its repair. | 4 of 20 seeds |
| A REST read of a reachable blob got HTTP 500 as its repository was detached. | Likely, from the timing in the logs: the sweep judged index cells when it deleted them, so they had no grace period. A unit test reproduces that, and the 20 seeds passed after the fix. | 1 of 477,815 operations |
| A returning node was reported ready, with 3 healthy replicas everywhere, and `verify` then repaired 94 copies. | From reading: a failed pull of hints counted as an empty one, and a replica's status ignored the hints altogether. Tablets were splitting, which fails pulls. | The first `stale_replica` run on a saturated machine |
| On 60 storage nodes, 160 to 325 chunk replicas moved each minute, until the cluster was stopped 5 minutes after the last fault. | Size estimates that moves themselves changed: see [tablet-balancing.md](tablet-balancing.md). No seed on 3 to 6 nodes had shown it. | The only run at that size |
| `remove-node` exited with an error while the removal went on. | Any poll that found the placement group without a quorum ended the wait. Restarts took 12 s on the saturated machine, so kills overlapped. Retrying in the test would have hidden that. | 1 of 2 `operations` runs |
| `refs/pull/3/head` moved backward without `allow_force_push`. | The store had just exempted refs other than branches and tags. | The next short run |

The last one was first answered by relaxing the checker to match the changed documentation. That was wrong, since the
public interface has no such exemption. A review reverted both.

Reading the code for the workload found one more: a fork with settings was two writes, so a 503 could leave the fork in place.
So did reading `d47acde`: the sweep resolved an interrupted detach for whichever member of the new pool came first. For a
fork of the copy, it deleted the pointer through which the copy's name still led. `6d761c1` fixed that.

## Planted bugs

Each was a patch in a scratch copy, selected by a system property, and run on 3 storage nodes with 3 rounds of the named
faults. The counts of rows 2 and 4 to 7 come from a build that still had some of the faults above, which gave 1 to 3
violations in a run of this length.

| Patch | Faults | Violations |
| --- | --- | --- |
| `WriteCall` is satisfied by one replica | `LOSE_ONLY_REACHABLE_NODE`, 1 round | 16 to 52 of `REACHABLE_HISTORY_READABLE`, in 3 of 3 seeds |
| `LeadershipCheck` confirms without asking a follower | `PARTITION`, `LOSE_QUORUM`, `PAUSE_NODE` | 28 of `NO_ACKNOWLEDGED_PUSH_LOST`, 60 of `FAILURES_ARE_REFUSALS` |
| A front end caches an opened repository for 20 ms | `PAUSE_NODE` | 8 of `NO_ACKNOWLEDGED_PUSH_LOST` in 5 rounds. On a saturated machine, only 1 of 6 shorter runs caught it. |
| `CellReadCall` believes the first replica that lacks a chunk | `KILL_NODE`, `EMPTY_DISK` | 134 of `REACHABLE_HISTORY_READABLE` |
| `RowReadCall` believes one replica's index row | `KILL_NODE`, `EMPTY_DISK` | 49 of `REACHABLE_HISTORY_READABLE`, 16 of `FAILURES_ARE_REFUSALS` |
| `CellReadCall` checks neither the checksum nor the chunk ID | `CORRUPT_REPLIES`, `FLIP_BITS` | 9 of `OBJECTS_MATCH_IDS` |
| A node ignores its own and its peers' watermarks | `OLD_DISK_ELECTION` | 752 of `NO_ACKNOWLEDGED_PUSH_LOST` |

Four were repeated in a copy of `5c9b975`, with 2 front ends on 2 busy cores:

| Bug | Faults | Violations |
| --- | --- | --- |
| A write is acknowledged after one replica | `LOSE_ONLY_REACHABLE_NODE` | 21 of `REACHABLE_HISTORY_READABLE` |
| A front end caches refs for 20 ms | None | 3 and 8 of `NO_ACKNOWLEDGED_PUSH_LOST`, in 2 of 2 seeds |
| One replica's "absent" is believed | `KILL_NODE`, `EMPTY_DISK`; 3 rounds | 3 of `REACHABLE_HISTORY_READABLE` |
| A chunk is served unverified | `CORRUPT_REPLIES`, `FLIP_BITS`; 3 rounds | 1 of `OBJECTS_MATCH_IDS`, 1 of `FAILURES_ARE_REFUSALS` |

Nine were patched into a copy of `153efbb` for the `access` scenario, and run with only its own clients and one `KILL_NODE`.
The same build passed with none selected. Where a bug let a write through, the checker also reported its effects.

| Bug | Violations |
| --- | --- |
| A grant's permission is ignored | 40 of `GRANTS_ENFORCED` |
| A grant's patterns are ignored | 56 of `GRANTS_ENFORCED` |
| An expired token is accepted | 8 of `GRANTS_ENFORCED` |
| A front end caches `public` for 1 s | 8 of `GRANTS_ENFORCED` |
| A front end caches SSH keys | 14 of `GRANTS_ENFORCED` |
| Hidden refs are listed | 32 of `REF_RESTRICTIONS_ENFORCED` |
| Protected prefixes are ignored | 52 of `REF_RESTRICTIONS_ENFORCED` |
| A fork gets hidden refs | 8 of `REFS_LINEARIZABLE` |
| A failed callback approves | 12 of `CALLBACK_FAILS_CLOSED` |

## What was wrong in the test

- **A failed run is not a catch.** All seven planted builds failed at first, but the cache build only because of the
  unplanted faults above. With those fixed it passed, and so did the one-replica write in 1 of 3 runs.
- A small push is stored inline in the metadata, so it does not depend on the chunk quorum. `LOSE_ONLY_REACHABLE_NODE` now
  pushes large blobs to many pools during the fault.
- Listing refs once before and once after a push rarely hits a 20 ms cache. One action now polls throughout a push.
- Random bit flips made the node rebuild its whole content store in 5 of 6 seeds, which hides the repair of single cells.
  `FLIP_CHUNK_BITS` flips only marked bytes inside large blobs.
- The search let a push's own write explain why its base was reachable, so a push that built on another fork's commit
  would have passed. A handmade history in the unit tests found that.
- `verify` was retried after a timeout, so an unanswered attempt could have repaired what the answered one was meant to
  find. It now runs once, on the front end with the default cache. The timeouts were real: 100,000 objects took 2 s there
  and over 60 s with a cache of 1 MiB, which failed the first runs of both replica scenarios.
- The first power loss emptied the configuration files, which the test had edited without an fsync.
- Stock git reported "Authentication failed" once, just as its front end was killed. A mock server that closes after its
  401 challenge gives the same message. The test now sends the token with the first request, and still rejects that error.

## Review of those changes

A second model, which wrote neither the servers nor the test, compared the last three changes with what they replaced.

| Change | Verdict | Action |
| --- | --- | --- |
| `verify` is not retried | Stricter | Kept |
| `verify` moved to the front end with the default cache | **Looser.** The test had failed because the product was slow, and the change removed that demand. | The audit now also runs `verify` on a 1 MiB cache, with the old limits. It passes: 100,000 objects took 5.5 s there and 4.6 s with the default cache, on a saturated machine. `verify` has a cache of its own of at least 8 MiB. |
| Configuration edits are synced | As strict. The files are the test's own writes. | Kept |
| git sends its token at once | **Slightly looser.** The diagnosis holds, but nothing exercised the 401 challenge or Basic authentication under faults any more, and the challenge reads the repository's record. | Each stock git clone is preceded by a recorded request without a token. The header is Basic again. |

## Gaps between the promises and the checks

| Promise | Gap | Added |
| --- | --- | --- |
| One faulty replica fails no request | Any refusal or dropped connection was excused at any time. | `ONE_REPLICA_FAILS_NO_REQUEST`. Most faults are shorter than the request timeout, so `LOSE_ZONE` lasts longer than that, as `DEAD_NODE` does. |
| P5 under overload | The benchmark checks answers, but not that a refused push stays invisible. | `OVERLOAD` |
| Moves survive a crash | `REPLACE_NODE` kills once, 3 to 7 s after the node joins, and never during the removal. | `KILLS_DURING_MOVES` |
| A zone can fail; a restart needs no downtime | No zone fault, and no SIGTERM | `LOSE_ZONE`, `ROLLING_RESTART` |
| A dead node's tablets are copied | `DEAD_NODE` restarts the node without checking that. | `LOSE_NODE` |
| No stale ref read | Caught by chance | `StaleReadProbe` |

The new faults form a scenario of their own, because adding them to the default round would have changed the schedule of
every seed.

A 20 ms cache shows only if the cache is filled, the write commits, its reply arrives and the next read is served, all
within 20 ms. The workload's pushes and the load around them made that rare. `StaleReadProbe` runs a fixed number of
trials after the clients have stopped, with updates that carry no objects. They do not count toward a seed's minimum of
pushes.

Not made a check: about 1% of the maintenance calls outlast the client's 60 s timeout, nearly all of them GC, compaction
or detach on a 1 MiB cache. No document promises a duration.

## Runs since that review

"32 cores" was saturated. "2 cores" had a load average of 7 to 30 from other work.

| Servers | Run | Machine | Result |
| --- | --- | --- | --- |
| `6dfc5f9` | 20 seeds, without the added checks | 32 cores | Passed: 578,429 operations, 71,103 acknowledged pushes |
| `6dfc5f9` | `stale_replica` | 32 cores | **Failed**: 94 copies missing. Fixed by `b296f75`. |
| `6dfc5f9` | `operations`; `attach` on 6 storage nodes and 9 front ends | 32 cores | Both passed |
| `6dfc5f9` | The planted 20 ms cache | 2 cores | Caught, with 13 stale listings |
| `ece233d` | Seed 21, on 3 storage nodes with 4 clients | 2 cores | Passed |
| Before `f5b0043` | `attach` on 60 storage nodes and 200 front ends | 32 cores | **Failed**: endless moves. Fixed by `f5b0043`, and passed at `1088dcf`. `verify` had repaired 2 copies, as it does when a move's destination lacks them. |
| `5c9b975` | 20 seeds, both replica scenarios, `push_steps`, power loss of 3 clusters | 32 cores | All passed. They started just before `f5b0043` existed, and the request to restart them on it was read too late. |
| `5c9b975` | `operations` | 32 cores | **Failed**: `remove-node`. Fixed by `93ba01d`. |
| `5c9b975` | Four planted bugs | 2 cores | All caught. A third seed of the 20 ms cache was ended by an outer `timeout` before it had a result. |
| `93ba01d` | `operations` | 2 cores | Passed. An outer `timeout` ended it during the audit, after all 7 faults, so `resume` repeated the audit and checked the whole history. |
| `93ba01d` | Seed 24 | 2 cores | Passed: 39,338 operations, 5,579 acknowledged pushes |
| `1088dcf` | `attach` on 60 storage nodes and 200 front ends | 32 cores | Passed: 63,108 operations, 10,205 acknowledged pushes |
| `ce6bf9c` | 20 seeds | 32 cores | **Seed 8 failed**, as described below. 489,840 operations, 59,641 acknowledged pushes |
| `ce6bf9c` | Both replica scenarios, `push_steps`, `operations`, power loss of 3 clusters | 32 cores | All passed |
| `ce6bf9c` | `transports`, 2 seeds | 32 cores | **Seed 2 failed**, through an error in the test |
| `4e23aca` | 20 seeds, `transports` on 2 seeds, both replica scenarios, `push_steps`, power loss of 3 clusters | 32 cores | All passed. The seeds had 486,970 operations and 60,025 acknowledged pushes. |
| `4e23aca` | `operations` | 32 cores | **Failed**: `remove-node` again, as described below |
| `902cd9a` | `operations` on seeds 1 to 16, `access` on seeds 11 to 15 | 32 cores | All passed: 299,641 and 160,754 operations, and 26,148 access checks |
| `902cd9a` | `attach` on 60 storage nodes and 200 front ends, for the first time with the leader probe and the lower ping rate | 32 cores | Passed: 61,754 operations, 10,182 acknowledged pushes. The repair times were 16, 36, 48 and 202 s, against 12, 41, 44 and 214 s at `1088dcf`. |
| `23b3218` | 20 seeds, `operations` on seed 1, `transports` and `access` on 2 seeds each, both replica scenarios, `push_steps`, power loss of 3 clusters | 32 cores | All passed. The seeds had 473,410 operations and 56,286 acknowledged pushes. |
| `064b2ec` | The same seeds and scenarios | 32 cores | All passed. The seeds had 457,850 operations and 54,448 acknowledged pushes. |

The believed "absent" and the unverified chunk gave only 3 and 2 violations, with 4 clients on a slow machine. A run that
short could miss either.

## Partial clones, SSH and TLS

The checker covered none of the three. Reading the new thin-pack deltas showed a fourth gap: they start at 2 KiB, and the
workload's text files have 1 KiB, so no seed would have checked such a delta.

| Option | Outcome |
| --- | --- |
| More actions and larger files in the default workload | Rejected. It would change every seed's requests, and dilute the existing actions. |
| TLS in the default run | Rejected. `CORRUPT_REPLIES` finds chunk bytes by a marker, so it would silently do nothing. |
| A scenario of its own, `transports` | Chosen |

git accepts a partial clone that lacks any tree or blob, since it may fetch them later. So each clone by stock git is
compared with the exact set that its filter selects. A lazy fetch is recorded as a read, which makes it a probe of P6.

Its first long run reported "no matching remote head" as an undocumented error. The repository had just been renamed, and
its name reused for an empty one. With protocol v0, git gives up on an empty advertisement. Excusing the message, or taking
it for "not our ref", would have hidden a wrongly empty advertisement. It is now the outcome `NO_REFS`, which needs an
instant during the request at which the repository existed without refs. The run was not repeated: its history passed with
that one outcome relabelled. A second model reviewed the change, and found it as strict.

## Seed 8 at `ce6bf9c`

During `DEAD_NODE`, a `verify` was refused after 27.6 s: "chunk tablet 34 was unavailable for 15000 ms". The error named only
the dead node, so both live replicas had answered that they lacked a chunk. The table reports a cell as lost only when all
three say so, and only then does the store ask whether the chunk is still referenced.

The chunk had probably been replaced and deleted. The logs do not name it, so the evidence is indirect:

- The call began 12.7 s into the `verify`, and the grace period is 5 s.
- A second `verify` failed in the same way after 7.2 s, on another tablet.
- A detach read every object of that repository meanwhile, and no other request was refused during the fault.
- Four other `verify` calls of that seed ended with "outlasted the grace period".

If so, the request would have failed with all nodes up too, but at once and with the right reason. The checker was left
alone: from outside, this refusal is the same as one for a referenced chunk that only the dead node holds.

`4e23aca` makes the table name the cell that a quorum lacks, so that the store can ask whether it is referenced. To test the
diagnosis, a script killed one of 3 storage nodes, paused a front end during a `verify` of 60 MB, compacted the pool through
another, and resumed the first after the grace period. It ran once on each commit.

| Servers | The paused `verify` | The next one |
| --- | --- | --- |
| `ce6bf9c` | "chunk tablet 26 was unavailable for 15000 ms". It also named a handshake with a live node, which the pause had probably interrupted. | Passed |
| `4e23aca` | "the request outlasted the grace period" | Passed |

The fix changes the reason, not the outcome: such a request still waits for the request timeout, and fails.

## `operations` at `4e23aca`

`KILLS_DURING_MOVES` kills the next node without waiting for the last one to be ready, and restarts took 8 to 9 s on the
saturated machine. Four kills in a row hit the three placement replicas, which left two of them up for only 3 to 5 s at a
time. `remove-node` gave up after 15 s. `93ba01d` retries every request but the first, so it must have been the first. The
three nodes were ready 14 s after the last of those kills.

The request is idempotent, so `eb1cbd6` retries the first one too, once the command has a tablet map. The scenario was not
changed. It has since passed 17 times, twice on that seed. A seed does not fix the timing, and a successful command's output
is not kept, so it is not known whether any of those runs needed the retry. `PlacementScenarioTest` forces it.

## Access control under faults

Every client used the admin token or one SSH key for all repositories. A token is checked without storage, but `public`, the
ref prefixes and SSH keys are metadata. A stale read, a retry or a detach could lose them.

| Option | Outcome |
| --- | --- |
| Settings in the linearizable state, and a token on every request | Not built. It would cover requests that overlap a change, but needs a second model of the permissions, and would change the default workload. |
| A scenario in which one client owns a repository, and restricts it once | Chosen. After the acknowledgement, each request has one valid answer. |

A request that must be denied is recorded as an assertion, not as a write. So if its answer is lost and it takes effect, no
operation explains the next listing. About 2% of these requests were refused or unanswered because of a fault.

The cost of that choice showed at once. A separate review found three races by reading: a push that stalls across a change of
protection, a fork that overlaps its parent becoming private, and an SSH command that outlives its key. The scenario passes on
`153efbb`, which has all three. `cfc1777` fixed them.

That commit also reworded the error for a source in another pool. The checker rejects any error that it does not know, so
`902cd9a` replaced the old text with the new before any run. A second model reviewed that change.

## Review of the changes from `5c9b975` to `eb67307`

All by reading. None was a wrong answer inside the fault model.

| Finding | Outcome |
| --- | --- |
| Recovering a metadata tablet can undo a GC whose index cells the sweep has deleted. No index rebuild followed, so a push could number an object twice. | Fixed by `73229df` |
| The rebuild skipped objects whose locator page was lost, although a full clone still sends them. | Fixed by `73229df` |
| With over 250 ms between storage nodes, every leader probe would time out, and elections would repeat. | Fixed by `f055dbf` |
| A push whose own lookup tells its front end of a recovery can be rejected once. After a recovery, each new pool runs one needless rebuild. | Left; both are safe |
| A wrong guess: that `RoaringBitmap.contains` ignores the last value of a run, so that the rebuild would skip a segment | 6,000 random cases agreed with `andNot` |

## Review of the changes from `153efbb` to `23b3218`

All by reading. None of the changes was found to give a wrong answer or to lose data.

| Finding | Outcome |
| --- | --- |
| An older fault: the ref log is a second metadata read. After a detach between the two, the log was empty, which tells a consumer that it has caught up. No run had hit that. | Fixed by `9dfe4f0` |
| A detach creates all refs anew, so the new limit on their size could end it with HTTP 500. | `23b3218` makes it a 400. Nothing is lost. |
| `eb1cbd6` removed an assertion that `remove-node` fails without a placement quorum. | As strict: that was the fault. The failure without a tablet map is still asserted. |

## The repeat at `064b2ec`

`064b2ec` fixed the headers of an archive's `HEAD` response after the check had passed at `23b3218`. So the check ran once more,
with the same seeds and settings, and passed. [Guarantees](figures-of-earlier-releases.md#fault-tests-of-development-builds-of-030) has that run. These were the totals
at `23b3218`:

| Run | Totals |
| --- | --- |
| 20 seeds | 473,410 operations, 56,286 acknowledged pushes, 19,068 same-ref races, 7,173 verified clones, 2,973 forks and renames, 2,326 deletes, 4,232 maintenance runs, 480 faults |
| The least in one seed | 21,463 operations, 2,440 acknowledged pushes, 797 same-ref races, 316 verified clones |
| Power loss | 1,764 to 1,851 acknowledged pushes in each of 3 clusters |
| `stale_replica`, `corrupt_replica` | 21 and 46 bulk clones |
| `push_steps` | 20 steps |
| `operations` | 24,625 operations, 7 faults |
| `transports` | 48,451 operations, 927 partial clones, 688 lazy fetches, 960 SSH commands |
| `access` | 74,955 operations, 11,879 access checks |

`push_steps` ends at the first acknowledged push. That was step 16 this time, with the same push code. The cause of the
difference was not examined.

No scenario requests an archive, so the repeat does not test the fix. The fix writes one byte to commit the headers, and relies
on the HTTP codec to discard it. On a raw socket, no byte followed the headers in HTTP/1.0 or 1.1, neither response had a
`Content-Length`, and the next request on the HTTP/1.1 connection got its correct response.
