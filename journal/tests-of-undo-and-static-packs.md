# Tests of undo and static packs

A model that wrote neither feature listed the promises of [undo](../docs/undo.md) and [static packs](../docs/static-packs.md), read their code, and checked them
with git, HTTP requests and the command line. The clusters had 3 storage nodes, 2 front ends and a grace period of 3 to 10 s. They shared 8 cores of a machine whose
load average was 130 to 210 on 32, so every time below is an upper bound.

## Findings

| Finding | Found by | Result |
| --- | --- | --- |
| **A token for a name's next repository could list, restore and purge the previous one.** An exact name was checked only against the start of its use, since a live repository has no end. | Reading, then requests in both formats | Fixed. `UndoApiTest.tokenOfALaterRepositoryOpensNoEarlierOne` |
| **A static pack was served while the settings were unconfirmed**, when every ref counts as hidden. A signed URL gave out objects whose hiding a recovery had undone. | Reading | Fixed. `StaticPackTest.recoveryThatMayHaveRevealedARefEndsPack` |
| The URLs of a detached repository did not last a grace period. Background maintenance deleted the empty pool after 3 of 18 s. A clone between its offer and its download then fails. | Simulation seed 1578 | Not fixed. The manual now says so, and the simulation counts a pool's deletion as a cause. |
| `gc` ends the retention even if it is then refused or cancelled. An admin of some refs can restore what any ref lost. The pool's pack request serves lost history to an admin of `*` until the next GC. | Reading | Documented |
| A 304 has `Content-Length: 0`. | Requests | Left. Without the header, Netty's keep-alive handler would probably close the connection. |
| 1,000 seeds reached `STATIC_PACK_DISCARDED` as few as 5 times. | Its author | 31 times now: a new front end requests every offered pack at the end. |

Both tests fail without their fix. The first fix compares `iat` with the deletion without the 5-minute margin of other name checks. With the margin, the token that had just deleted a
repository would lose it as soon as the name was reused.

## Promises that held

"Both" means SHA-1 and SHA-256.

| Promise | Check | Formats |
| --- | --- | --- |
| Nobody reads retained objects | 6 lost commits, trees, blobs and tags, through 12 REST requests by full and short ID, a batch, wants in v0 and v2 with a filter or depth, a ref update, a push that links them, a thin base, a clone and a static URL. Repeated after GC and compaction, from a fork, and after a detach. | Both |
| Backup and export hold none, and follow a restore | The objects of their packs; `backup verify` and `backup restore` | Both |
| A restore is for an admin, a compare-and-swap, forced, within the size limit, and only of this repository's old IDs | A writer, a wrong `old_id`, an ancestor, a blob, a fork's commit, and `source` were refused. A branch and a tag were restored. | Both |
| A restored repository has its ID, refs, ref log, settings and pool | A fork, after all other members had left its pool; `git fsck --full` and `verify` | Both |
| Restores are events | The feed had `ref_update`, and `create` with `restored` | Both |
| The callback decides a restore | It read the commit with its `object_token`, which the admin token could not, and its rejection held. | SHA-1 |
| Retention ends by `gc`, a cleared ref log, a reused `id`, a purge, a period of 0 and time; a fork's admin ends only its own | The restore failed, or still succeeded | Both |
| Space is freed | The pool's bytes fell after a lost branch, a deleted fork and a purge. For 80 MiB of lost files, a node's directory fell from 94 to 27 MiB, and was not watched further. | Both; the disk in SHA-1 |
| `expires_at` | Also after a rename, a detach and a reset. 2,000 forks with one time were gone 27 s after it. | Both; the 2,000 in SHA-1 |
| No wrong clock expires or purges | Both front ends and one storage node ran a year ahead for 70 s. `deleted_at` was right, and a due expiry took 6 s. | SHA-1 |
| Nothing is retained or offered before finalization | A cluster that release 0.3.0 had created, before and after `finalize-upgrade` | SHA-1 |
| A static clone has exactly the objects of an inline one | Mirror, single-branch, tag, fork and hidden refs, with `transfer.fsckObjects`. A depth or filter got no URL. | Both |
| The same beside maintenance | 96 static and 72 inline clones beside pushes, GC, compaction, detaches and a killed node; none failed. | SHA-1 |
| Ranges, `ETag`, `If-Range`, 304, 416, `HEAD` | 150 random ranges on two front ends | Both |
| A URL ends when its repository is private, deleted, renamed or force-pushed, or hides a ref | `GET`, `HEAD`, conditional and range requests on each front end. No error was cacheable. | Both |
| Only a signature opens a private pack | A token, changed fields, and another pack, fork or owner of the name were refused. No log had the signature. | Both |
| The manual's nginx carries over 90% | Without TLS: all but 32 bytes of django's 95 MB, and 99.8% of a generated 31 MB after 20 pushes, with git 2.39 and 2.56. It cached no private pack. A clone over SSH used it too. | SHA-1 |

Not checked here: the bound of 24 packs, the end of a signature after 30 minutes, salvage, the 30 days of a name's history, and a repository larger than django.

## Time of a restore

django's default branch, with 430,885 objects, was forced back to its 100th commit, and its fork was deleted. Automatic GC, a detach and a restart of all nodes followed.

| First request of a front end | Branch | Fork |
| --- | --- | --- |
| With the default warm-up | 69 ms | 76 ms |
| With `warm_up_time: 0s`, as a local cluster has; two restarts | 1,988 and 1,579 ms, with 0.4 s of CPU time | 1,249 and 697 ms |

Only the first restart followed the detach itself. The others followed a new loss in the detached pool.

## Faults

| Run | Result |
| --- | --- |
| Store simulation, seeds 1 to 4,000 | Only seed 1578 failed. |
| Chaos seed 7104: SHA-256, 10 faults, 3 front ends | Passed: 17,227 operations and 31 static downloads. |
| Chaos seed 7101: SHA-1, all 47 faults | **Failed** with 3 maintenance requests that their clients abandoned after 60 s. It had no other violation in 111,548 operations, with 210 static downloads. |

Those requests used about 1 s of CPU time or less, and many others ran on their pool at that time. [Earlier runs](queued-major-compaction.md#still-open) failed likewise at such a load.
The wait was not traced. `compact` now queues twice for the pool's lease, the second time for its static packs, which can only lengthen it.

## Changes to existing tests

No assertion was dropped or loosened for either feature without a changed behavior. Tests of automatic GC now run with a retention of 0, and one also with 12 hours. The chaos run
accepts a 404 of a static URL in any clone that lasts a grace period, without proof of a compaction. Its undo client waits up to 3 s between rounds instead of 0.3 s.

## Next steps

1. Keep a pool without members for a grace period if it has static packs. That needs the time at which its last member left.
2. Build the static packs of `compact` under the lease that it already has, and repeat the full chaos run on an idle machine.
3. Expiry deletes about 75 forks of one pool a second under that load. Batch the deletions if a forge expires more at once.
