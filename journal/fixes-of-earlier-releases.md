# Fixes of earlier releases

The full lists behind the summaries of [the changelog](../CHANGELOG.md).

## 0.3.0

[The known issues](../docs/known-issues.md) say what remains of some of these.

Storage nodes:

- A tablet move could delete the last good copy of a cell.
- A store that had lost older writes but kept newer ones, as after a truncated `MANIFEST`, voted and answered. So did one that
  had lost its last half second. A node without its value files reported ready.
- The loss of a zone during a move could stop a metadata tablet for good, or lose a write that only this zone held.
- A replica discarded writes that it knew to be committed, after another one was restored from an image. It now halts the tablet,
  even if it has been replaced or hundreds of elections have passed.
- `recover-tablet` could discard serving replicas that its own machine did not reach.
- `recover-tablet` could keep an empty replica while the intact one was starting, paused or behind on the tablet map.
  It discarded the cells that only a damaged replica still had.
- An abandoned snapshot transfer could delete a replica's own snapshot, and space reclamation could undo a delete.
- A node hung at its start if a flipped bit had changed the type of a record in a RocksDB log or manifest.
- An emptied node reported ready without the replicas that were moving off it.
- A node exited if its disk failed writes while it started.
- A move to a full node never ended. A restarted node below `min_free_disk` applied no missed delete and gave no tablet away.
  Its missed writes may now use a quarter of `min_free_disk`, and GC may use half (version 3).
- An emptied node that another cluster with the same secret and node IDs dialed could make its peers delete all metadata.
- Nodes that had started without their disks, and so without a quorum, deleted the Raft logs of those disks when they returned.
- A crash of two nodes during a cluster's first start could leave groups without a quorum.
- The only survivor of `recover-tablet` could not restart. The command could stop between two tablets.
- Several nodes could not restart at new addresses at once, and a front end did not follow nodes that exchanged theirs.
- Frames between upgraded processes have checksums, and a new process joins the cluster that most of its seeds name.

Maintenance and events:

- After `recover-tablet`, a deferred deletion could remove a pool's whole history.
- Salvage saved no pack if it was interrupted, and its pack could depend on another fork. It deleted inherited refs that
  the parent's ref log had.
- A change of settings needed the event feed's quorum, and after a very large push it expired cursors (version 3).
- A deletion or the clearing of a ref log after a very large push erased unread events. It now gets 503 until the feed has been
  read (version 3).
- A repository could be created with an `id` that was in use (version 3), and salvage could revive one whose `id` had been restored.
- After `recover-tablet`, front ends could serve different repositories under one name.
- Salvage lost the stored refs of a repository whose ref log was cleared, or whose parent had left the pool. It now uses the event feed too.
- Between a recovery and salvage, `verify` could detach the wrong repository, or suggest the salvage of the wrong pool.
- Salvage ignored a pool that had lost all its metadata. It now saves the objects, and prints the names that lead nowhere.
- A recovery that lost the new pool of a detach lost all history of that repository. Salvage now restores it from the old pool (version 3).
- `recover-tablet` could expose hidden refs and lift the protection of refs (version 3).
- A fork could have refs from before a push that preceded its creation.
- GC was dropped beside a compaction or after a crash, and failed beside a sweep. A long compaction started again forever.
- GC on request could keep a deleted file that others had as their delta base. GC of such a base could multiply the stored bytes.
- One failure postponed GC or the sweep by hours, and a GC that ran out of space left its output.
- The graph data of pushed merges could take 100 times their size, and that of a commit with over 100,000 scattered objects could
  exceed a chunk (version 3).
- GC refused a segment that a front end with more memory had written.
- GC and compaction on request waited for a compaction that had no thread yet.
- A detach refused a repository over `max_pack_size`, or with more objects or refs than one push can have.
- `verify` could not repair a commit that reaches a file under a wrong object number, in a pool that 0.1.0 had damaged.
- `verify` could exit with 0 without checking a paused node, or a pool beside a detach. It could fail beside a rename.
- The [event feed](../docs/events.md#guarantees) could omit a push that followed an import, give a push a former name, or reorder
  it with a change of settings. A change with an unknown outcome now has its event, a `delete` precedes the restore of its ID,
  and a push does not depend on the feed's quorum (version 3). Cursors of 0.2.0 stay valid.

Import, export and backup:

- `import --update` could overwrite an unrelated repository, discard pushes, or undo a later update, a rename, a deletion or a
  change of settings (version 3).
- An imported or restored repository could join an unrelated pool, or that of a detached fork (version 3).
- A backup could omit a repository, build on a corrupt pack, or keep deleted history after a killed `--full`. `backup verify` named
  only the first damaged file of a pool.
- `backup prune` could delete the only snapshot of a lost cluster, and a restore could revive deleted repositories and keys in a
  live one (version 3). A restore into a damaged pool could exit with 0.
- An interrupted restore could be resumed with another snapshot, and then kept the refs and visibility of the first (version 3).
- Import and restore split a history that exceeds the limits of one push, and accept a branch named `packtable-import`.
- `export` could retire a copy after a rename or a proxy's 404, rewind a retired copy, or overwrite one in a group with the
  subgroups `objects` and `refs`.
- An import omitted the refs in a directory that it could not read, and `--update` deleted them.
- `backup prune` could delete the last copy of a repository that had been detached into a skipped pool.
- These commands keep a default branch that is not UTF-8, is very long or starts with `refs/heads/`, follow a deleted one, and retry every request.

Pushes, fetches and the API:

- A merge could put a change into the wrong one of two similar renamed files, lose a file after criss-cross merges, or succeed
  where git reports a conflict. It now has git's tree or is [a conflict](../docs/api.md#merging), and it honors `merge=binary`.
- A squash could add an empty commit. A rebase could garble a legacy encoding, apply a patch that git drops, or drop one of a file with `-diff` or `binary`.
- A push, ref update or merge skipped the object checks for what another member of the pool had imported.
- A push of a tag or tree that stock git cannot read is refused, and one that omits the empty tree is accepted.
- A push was applied after its SSH key was deleted or its token had expired. `object_token` outlived a crashed front end (before version 3, it
  still can until the callback's timeout). A token opened the next repository of its name (version 3).
  A hidden default branch was advertised.
- A push with a malformed last chunk and a detach could be reported as refused after taking effect. A lost quorum
  during a callback was a 409.
- git resent a push whose response was lost, and reported it as rejected. A push now starts a new HTTP connection.
  [Configure an HTTP proxy](../docs/deployment.md) to do the same.
- A change of an LFS lock could be sent twice. A ref name that is not UTF-8 now has `name_base64` in the API and in callbacks.
- go-git's fetch into a shallow clone could lack objects.
- A write got 503 beside a detach, or when its `source` became private. Beside a GC, a complete thin pack could be rejected, and an
  incomplete one got 503. Constant pushes starved a deletion, a detach, a repair or a push of many refs.
- A read or `verify` that outlasted the grace period failed, at times with 500, and a fetch could ignore a have or shallow commit.
- A clone over SSH failed with "not our ref" beside a force push.
- Rename scores, the blame and patches of heavily edited files, and `log` with both `exclude` and `path` now equal git's.
- Archives chose the older of two tags, applied invalid attribute lines, and got 304 after a tag had changed them. Errors had an
  `ETag`, and a failed HTTP/1.0 response looked complete.
- In archives and merges, the attribute pattern `/**` matched only the top level. Archives ignored the encoding `latin-1`.
- An oversized SSH key could not be deleted, and a non-ASCII `old_id` got 500. Callbacks to an HTTP/1.0 server, and reads with
  `object_token`, could fail.
- Reads with `object_token` failed after a GC, and after a detach (version 3).
- A merge whose `source` was its own repository could get 409 beside a push.
- The eviction of a stalled SSH command closed the other commands of its connection.
- A requested GC or compaction waited for other maintenance without a timeout, even after its client had left.
- GC on request could keep a deleted file that a concurrent push had as its delta base.

Memory and overload:

- A front end could run out of memory through a depth-1 clone of many large files, queued clones, advertisements of a million refs,
  concurrent `verify` requests, slowly read LFS answers, or the events of a large push.
- A front end with 4 GiB could not import, collect or detach more than 3.2 million objects. It now takes
  [about 16 million](../docs/limits.md#memory-of-a-push), and needs more space in `scratch_dir` for them.
- A slow clone of large files could fail after a compaction. Objects of any size get deltas, and a small object no longer keeps
  huge delta bases.
- On a shared SSH connection, interrupted clones kept their slots, and a twelfth channel closed it. An idle one delayed a drain.
- Slow archives could take the memory of other API queries. A deep tar and a merge's diff could exceed their limits, and a corrupt
  pack was refused only after a timeout. A fetch sent no keep-alive while it re-encoded a large file.
- Slow clients, browsing, maintenance and the callbacks of ref updates could keep fetches and pushes out.
- Without a quorum, the pushes to one pool were refused one timeout after another.

## 0.2.0

### Fixed: lost data and wrong answers

- Concurrent pushes of over 32 refs could leave a repository unreadable, or fail with an internal error.
- A sweep during a detach could delete the new pool's object index, and a listing could omit the repository.
- A write could be acknowledged with one copy, when a dead node's address led to another node.
- A restored machine image could move refs backward. A process that saw the lost writes now halts the tablet.
- An import of an export revived renamed and deleted repositories, and a reused name emptied its exported copy.
- A ref-log cursor of a deleted repository skipped entries of its successor.
- A token with `"exp": null` never expired, and a token file with a byte order mark was printed in an error.
- `git fetch --deepen` lost commits across merges. Shallow results now agree with git 2.56.
- Diffs, archives and the text of commits differed from git's.
- Unknown mutations and cells of a later release were ignored. A wrong clock could stop the sweep.

### Fixed: clients and overload

- go-git and isomorphic-git could not clone after a second push, and libgit2 could not clone shallow.
- A slow fetch failed once compaction had deleted its chunks.
- Reads and pushes of large files could exhaust a front end's heap or threads, and a full scratch disk killed it.
- Slow uploads kept other pushes out, and idle SSH connections kept other users out.
- Badly encoded pushes made clones larger for good. Ingest now bounds what it stores, and compaction searches for deltas.
- One invalid delta stopped a pool's compaction, and rejected pushes used up its object numbers.
- An idle front end lost the cluster when all the storage nodes that it knew were replaced.
- A corrupt store kept its disk space, so a node that was over half full could not rebuild.
- `/readyz` and the status page said "ready" while storage was unreachable or degraded.
