# The promises of 0.4.0, checked against a record of requests

A model that wrote none of packtable listed its promises from the customer's request and the manual. It recorded what clients sent and received while nodes failed
under load, and checked each record against the list. The checker is a Python program outside the repository. It shares no code with the product, builds its own
packs, and judges only the record. It extends the checker of the earlier releases by bursts, splits, restores and slow nodes.

**Ten new seeds on d44eecab lost no write, applied no rejected one, served no stale ref and leaked no object**, in 159,811 requests under 275 faults. They had four violations:
two clones that met a known issue, and two exports that kept an older copy of a repository, which is a new known issue. Earlier runs found two bugs, which are fixed.

## One run

A run has 3 storage nodes and 2 front ends in different zones, or 4 in one zone, so that they forward. Every link to a storage node has a proxy. The seed also selects the
faults, the cache (1 or 64 MiB), the grace period (5 or 900 s) and whether there is a pre-receive callback. The load lasts 300 s, and an audit of every repository follows.

| Clients | What they send |
| --- | --- |
| Networks | Two fork networks at a time, each with 4 clients that race on up to 4 names, with over 20 kinds of request. A search must find one linearization that explains every response, rejections included. |
| Bursts | 8 to 40 simultaneous requests into each of 4 long-lived pools of 3 repositories. Two pools are SHA-256; two retain history, and the others get GC. Pushes share new blobs, trees and commits, race on refs, and name objects that only a concurrent push sends. The final ref log is the witness of their order, and each response must hold in a state of that log within its request. |
| Splits | `cluster split-metadata` splits all 24 metadata tablets, two at a time. A burst pool whose partition moves gets bursts without a pause meanwhile. |
| Transfers | `backup create`, `restore`, `verify` and `prune`, `export`, `import` and `import --update` |
| Feed | Two readers follow it, and a third reads it all at the end. |

One fault of storage and one of a front end can overlap. Storage nodes are killed, paused, partitioned, refused disk writes, or restarted with an empty, old, truncated or
corrupt disk. Every third such fault is a slow node: 20 to 150 ms more on each of its links, a tenth of its CPU time, or the former while another node is dead. Front ends are killed,
drained, paused, delayed or cut off in one direction. A failed request is a violation unless the record shows its documented cause. A fault of one replica, slow or dead, is no such cause.

## The promises

"Partly" names what is left out. The chaos run, the simulations and the tests cover most of that, but this check does not vouch for it.

### From before 0.4.0

| Promise | Check |
| --- | --- |
| P1: an acknowledged push is durable, and every front end serves it | Linearization; witness log; audit clones with `git fsck` |
| P2: each ref's history is readable, whatever is deleted in its pool | Fetches have exactly the expected objects; `verify` finds no damage |
| P3: served objects match their IDs, and bad copies are repaired | Each received object is hashed. A second `verify` repairs nothing. Partly: only logs and manifests are corrupted, no chunk. |
| P4: compare-and-swap; listings, forks, renames and deletions are linearizable | Linearization; witness log |
| P5: a refused write never appears, and no error is undocumented | Each refusal needs a cause, and no ref log entry or event. Nothing succeeds without a quorum. Partly: no overload. |
| P6: a repository serves and accepts only what its own refs reach | Reads, wants and updates name the objects of siblings, of rejected pushes and of lost history |
| Duplicates are linked, not stored again | After GC, a pool's object count is exactly that of its reachable objects. Partly: no colliding object. |
| A replica that missed writes fails no clone; one bad replica fails no request | No failure is permitted during such a fault |
| Nodes recover within 2 minutes, none exits, and none logs an error or answers 500 | Readiness after each fault; the nodes' logs |
| The ref log has each applied update once and in order; its cursors survive a rename, a detach and a clearing | Linearization; witness log |
| The feed has every change in order per repository, and all readers agree | Compared with the requests, and for the burst pools entry by entry with the ref log |
| Repository listings, IDs, settings, `size_bytes`, the size limit and the default branch | Linearization |
| Permissions, private repositories, hidden and protected refs | Five roles in the linearization. Partly: no invalid token, SSH key or reused name. |
| API ref updates are atomic; commits and merges have git's tree and the right parents | Compared with `git merge-tree`. Partly: a rebase only by its ancestry. |
| `commit`, `log`, `compare`, `objects`, `ETag`, error bodies and request IDs | Compared with the generated graph |
| Packs: bases first, `ofs-delta`, `include-tag`, `blob:none`, depth 1, protocols v0 and v2 | Each pack is parsed, and compared with the expected set |
| The callback precedes each write and fails closed; its `object_token` works only meanwhile | A mock forge approves, rejects, delays and answers wrongly |
| A detach keeps ID, refs and log; compaction, GC and the sweep lose nothing | They run beside all other requests |
| A snapshot or export has each repository as of one instant; a restore or import gives back its refs, settings and pool | Their files are parsed, and are steps of the linearization. A second checker restores a whole cluster under faults. |
| A draining front end finishes its requests | A truncated response during a drain is a violation |

Not covered: SSH, TLS, Git LFS and clients other than git; wrong clocks, power loss, full disks and misdirected addresses; more than 3 storage nodes, so tablet moves and the loss of a zone; operator recovery
and salvage; object checks, input limits, admission control and the number of index lookups; trees, diffs, blame and archives in the extended checker; damaged backups; upgrades, configuration and the other commands.

### New in 0.4.0

| Promise | Check |
| --- | --- |
| Each push of a batch keeps its own conditions, answer, log entry and event | Witness log. Every rejection needs its own cause: a changed ref, a non-fast-forward, a name conflict or missing objects. |
| An object that several pushes of a batch share is stored once, and no push borrows from another | Exact packs and object counts; an accepted push may use only what it sent or its repository reached |
| A forwarded push is never reported as rejected after it took effect | Witness log, with 4 front ends of which one fails |
| Reads from followers are linearizable | Every front end has a zone |
| A split loses no write and keeps each repository's event order | All checks run across the splits; the feed equals the ref log; the tablet count at the end |
| A slow node fails no request | As for a dead one. The metric shows that it was detected. |
| A deleted repository comes back with its ID, refs, ref log and settings; 409 if its name is taken | Linearization; in the burst pools a fork is deleted and restored in the middle of a burst |
| The listing of deleted repositories is exact; a purge is final; `retention_seconds: 0` keeps nothing | Linearization |
| A ref can be restored to exactly the IDs that its own repository has lost | Both models. Restores also name the lost IDs of siblings, and rejected commits. |
| Nobody reads retained objects or a deleted repository | Wants and reads of lost IDs; listings between a deletion and its restore |
| `gc` and clearing the log end retention; compaction, automatic GC, a detach and faults do not | Linearization. Partly: `gc` only by an admin of `*`. |
| A restore is a `create` with `restored`, after the `delete` | The order of each repository's event types |
| A grant with `refs` changes exactly those refs | 30% of the bursts' ordinary pushes have one. Partly: only pushes, and one grant per token. |
| Each `on_current_tip` call has its own answer and entry, and loses no other's file | Its parent and tree are compared with the log's previous tip. Partly: commits, not merges. |
| SHA-256 repositories keep the same promises | Two of the burst pools, and their snapshots. Partly: no import, restore or mismatched client. |
| A clone with a static pack is complete and current | git 2.56 with `fetch.uriProtocols`, then `git fsck`. Partly: no access check, range or cache. |

Not covered: `expires_at` and the end of a retention period; usage, rate limits and the access log; `grep`, `batch` and the other new reads; `cursor=now` and `/pool-changes`; splits of content
tablets; the refusal of pushes behind full batches; the rolling upgrade. Speed is not a subject of this check.

## Each check can fail

The checker alters one event of a record at a time, and requires a violation from the matching check. 58 of its 152 alterations are new: a lost or repeated log entry, an acknowledged loser,
a push that borrows objects, a stale listing, a reordered feed, a refused restore, a lost split and so on. On the record of seed 7001, it detected 151. That record had no event for the last one,
a refusal before the request timeout, so that older check was not shown to fail.

## Final runs

Each seed ran once, four at a time on 16 cores of a machine with a load of about 100 on 32. The checker did not change during or after these runs.

| Seed | Front ends | Requests | Applied ref writes | Faults (slow nodes) | Pushes in batches (largest) | Splits (burst pools moved) | Restores: repositories, refs, from a backup | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7001 | 2 | 10,691 | 2,999 | 30 (5) | 1,351 in 616 (11) | 24 (1) | 67, 172, 3 | |
| 7002 | 2 | 15,034 | 4,622 | 31 (14) | 2,463 in 1,002 (12) | 24 (3) | 108, 234, 8 | |
| 7003 | 4 | 12,919 | 4,054 | 28 (5) | 1,601 in 760 (11) | 24 (3) | 98, 229, 9 | |
| 7004 | 2 | 21,348 | 6,809 | 16 (5) | 3,772 in 1,494 (14) | 24 (0) | 118, 308, 13 | 1 export |
| 7005 | 2 | 14,158 | 4,362 | 33 (6) | 2,125 in 987 (11) | 24 (3) | 69, 171, 7 | |
| 7006 | 2 | 16,112 | 4,985 | 29 (5) | 2,855 in 1,101 (15) | 24 (2) | 150, 267, 8 | 1 clone |
| 7007 | 4 | 14,053 | 4,474 | 30 (14) | 1,776 in 778 (13) | 24 (1) | 79, 200, 9 | |
| 7008 | 2 | 14,615 | 4,471 | 29 (5) | 2,478 in 1,010 (13) | 24 (3) | 88, 210, 7 | |
| 7009 | 2 | 23,703 | 6,977 | 17 (6) | 2,989 in 1,381 (14) | 24 (1) | 156, 294, 14 | 1 export |
| 7010 | 2 | 17,178 | 5,226 | 32 (5) | 2,581 in 997 (14) | 24 (1) | 117, 288, 11 | 1 clone |
| All | | 159,811 | 48,979 | 275 (70) | 23,991 in 10,126 (15) | 240 (18) | 1,050, 2,373, 89 | 4 |

The batches are those of `packtable_push_batch_size`, sampled every 2 s, and `cluster status` confirmed the splits. `packtable_node_slow` rose 57 times. All 26 kinds of fault occurred, and 1,739 requests
failed with a documented cause. The bursts had 5,737 `on_current_tip` commits, 2,743 lost races, 4,004 refs outside a grant, 810 restores of IDs that no ref reached, and 177 clones with a
static pack. Front ends forwarded 5,989 requests.

| Violation | Cause | Result |
| --- | --- | --- |
| An export exited with 0, and a copy still had the refs of the previous export | The repository was deleted when the export listed the names, and restored before the check whether its copy should be retired. The front ends' access logs show that sequence in both seeds. | Open. The copy is complete, and the next export updated it. |
| A clone failed with "not our ref" | The [known issue](replaced-tips.md) of a force push or deletion during a clone. The model confirms that the tip was unreachable. | Open |

For one of the 183 networks, in seed 7010, the search reached its limit of 20,000 states. With a higher limit it found a linearization of the same record in 112 s.

The second, older checker ran unchanged with seeds 7011 and 7012, for 180 s each, and found no violation in 24,332 events under 20 faults. It adds browsing, slow clones, a kill of all processes,
and the restore of a whole cluster under faults.

## Earlier runs, and what they found

The two older checkers ran 3 seeds on b2a098fa. The extended one ran 39 on five commits from b2a098fa to 2733ec86, most of them for 300 s.

| Violation | Count | Cause | Result |
| --- | --- | --- | --- |
| A lost ID could not be restored; a deleted fork was no longer listed | 4, seeds 21 and 27 | **A bug that lost retained data.** For an admin of `*`, a request with `detach` and `gc` ended all retention in the pool that the repository left, although the manual runs `gc` after the detach. | Fixed in b56f4edf: it ends only that repository's. `detachWithGcEndsOnlyTheRetentionOfTheDetachedRepository` |
| An export exited with 0, and kept the copy of a deleted repository. One such copy was empty and marked incomplete. | 2, seeds 31 and 34 | **A bug.** Another repository took the name between the listing and the check that the name was unused. A test reproduced the first case. The second has the same sequence, but was not reproduced. | Fixed in cccba311. `retiresCopyOfDeletedRepositoryWhoseNameIsReusedAfterTheListing` |
| A clone failed with "not our ref" | 11 | As above | Open |
| A ref log page had entries from after its repository's rename | 1, seed 27 | The read had opened the repository before the rename, and followed a concurrent detach by ID. The entries were right and in order, and the manual does not call this read linearizable. | Left. The check still reports it. |
| 503 "other updates kept the ref busy" after 15 s or more | 11 | The documented timeout of `on_current_tip`, during a lost quorum or a stalled front end | The checker now knows this cause |
| 503 "cannot acquire the MAJOR lease", "cannot pause the pushes", "pushes wait over 10 s", or for a clone or its static pack | 5 | No quorum | The same |
| A push was refused with "tablet 9 was unavailable", and a node's "Connection reset" | 8, seed 68 | No quorum. The checker took the quoted text for a reset of the client's connection. | It tells them apart |
| 503 or 404 for an `object_token` | 2 | The push's front end was cut off or dead, as documented | The same |
| 504 "the front end that had the push did not confirm it" | 3 | The front end that it was forwarded to was killed, as documented | The same |
| The response of an undelete had other settings | 1, seed 25 | It included a concurrent `PATCH`. The new model had compared it at the instant of the restore. | The model compares it at any instant of the request |
| A restore succeeded after `gc` | 1, seed 38 | The ID was an `old_id` of the log, and a descendant was lost after the `gc`. The manual permits that. | The model permits exactly that |

The last seven rows changed the checker, and [a second model reviewed](#review-of-the-changed-checker) those changes. Each accepts a response only with its documented cause in the record, and
the final checker still reports the two bugs and the ref log page in their records. With 4 front ends, the checker also accepts a fault of any front end as the cause of a failed push or
fetch, since the record does not show where it was forwarded.

A wrong guess: the incomplete copy first looked like a bug of its own, a deletion in the middle of a first export. A test of that passed without a fix, since the export's next round retires the copy.

Retention made the search slow, because deleted repositories kept their ambiguous states: one record was not decided after 8 minutes. Dropping what no later request observes, and applying
each write as late as possible, brought that to 10 s.

## Review of the changed checker

A second model, which wrote neither packtable nor the checker, compared the checker with its predecessor and the manual. **No change lets a lost write, a wrong answer or a leak pass.** A newly accepted refusal must still have
no effect, a restore may name only what its own repository has lost, and the faster search tries a subset of the former orders. The manual has each newly accepted response, with the one exception below. Four checks are less strict:

| Less strict | Effect on the final runs |
| --- | --- |
| With 4 front ends, a fault of any of them excuses a failed push, fetch or clone. The manual forwards no clone, and serves a request locally if the peer is draining. | Without that rule, seeds 7003 and 7007 have 26 more violations, all of pushes. 14 had an unknown outcome while another front end was killed. 12 were refused after the request timeout while another was cut off from storage, which [the manual](../docs/affinity.md#failures) did not list, and now does. |
| The feed may have more `restored` events than there were restores. | In each of the ten records, their count equals that of the acknowledged restores. |
| A refusal for a lease or a push pause needs a fault, but not the request timeout before it. | Not checked |
| Any failed `gc` may have ended retention, even one that reached no front end. The manual says so only of a request that has started. | Not checked. It could hide only an early end of retention that coincides with such a request in the same pool. |

## Next steps

1. Let an export follow a repository that is restored during it. `RepositoryLister` reads the feed for renames, and could take a `create` with `restored` likewise.
2. Batches here are small. Check a record of full batches and their refusals, which needs hundreds of writers and more cores.
3. Add expiry, short retention periods, rate limits and SSH to the models, and a slow disk and tablet moves to the faults.
4. Send `detach` and `gc` in one request in the chaos run, and give the simulation's retention model the scope of each `gc`. Neither found the first bug.
