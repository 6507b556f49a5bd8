# Backups

## The problem

The only backup was `export`, which writes every fork at full size. For 30,000 forks of pools of a few GB, that is an
estimated 15 to 60 TB. An export also keeps only the latest state.

## Where the objects come from

Only the chosen option was built. The others were rejected on paper.

| Option | Outcome |
| --- | --- |
| Copy the storage nodes' files, or the chunks | Rejected. Only packtable could read the result, and a bug in the stored format would be copied with it. |
| One ordinary fetch per repository, with its siblings' tips as haves | Rejected. A repository ignores haves that it does not reach, for isolation. A fork that is behind upstream would resend its whole history unless the backup kept an indexed copy to negotiate from. What two forks share and upstream lacks would be stored twice in any case. |
| One pack per pool, from an endpoint for the cluster's admin | Chosen. It is a difference of two reachability bitmaps, which the store computes for every fetch anyway. The client keeps no index, and `create` runs no git. |

Refs and objects are read in two steps, and nothing pins the objects in between. A lease would make safety depend on a
clock. Instead, the pack request resolves its wants among all live objects of the pool, so a force push alone does not
disturb it. If GC has removed a want, the answer is 409, and the client reads the changed members again.

A have that GC has removed is ignored, and with it its ancestors, unless another have reaches them. A repository with one
ref that is rewritten is therefore copied again. Pools that are large have many tips, so this was left alone.

## Finding every repository

The table cannot list its partitions, so pools are found through names. A paged listing misses a repository that is
renamed from after the cursor to before it. Three things close that gap: a pool's members are read by a key that a rename
does not change; the pools of the previous snapshot are always read; and the names are listed again at the end. Only a
repository in a new pool, all of whose members are renamed during both listings, can still be missed.

## Refs

Refs, not objects, decide the size of a fork network's backup. 30,000 forks with 640 refs each are 19 million refs, or 380 MB
of object IDs alone.

| Option | Outcome |
| --- | --- |
| One content-addressed file per repository | Rejected. A fork with one branch of its own shares nothing. |
| Each repository's difference from upstream, inside the manifest | Rejected. The manifest is rewritten whenever any member changes, and upstream's own 50,000 pull request refs would be in it. |
| Shared layer files, with up to 8 changes inside the manifest | Chosen. It is the scheme of the store's own ref layers. |

The haves must be exactly the previous tips. The first idea was to send every ID in the layers, overridden ones included,
since those were tips once. That loses data: a base layer can hold a tip that was force-pushed away before any pack was
fetched. `RefLayersTest` checks the exact set.

An unchanged repository is recognized by a hash of its stored record and overlay. The cell version would have been simpler,
but it repeats if an operator rolls all disks back, and the backup would then keep stale refs without an error.

## Prune

| Option | Outcome |
| --- | --- |
| Repack what the kept snapshots reach | Rejected. It rewrites files that a sync tool has copied, and it is the one step that could damage a good snapshot. |
| No lock, and a grace period for unreferenced files | Rejected. It rests on a clock, and `create` reuses old files by their content. |
| Delete only whole files, under a kernel lock, and let `create` start a new chain when the old one is mostly garbage | Chosen. A killed command leaves no stale lock. |

Snapshots are ordered by a sequence number, so a wrong clock cannot make `prune` delete the newest.

## Restore

A restore imports from a scratch copy of the pool: it forks, pushes, reads back and renames. A server-side bulk load would
save the git processes of each repository, but it would be a second write path beside the push, with its own bugs.

## At 40,000 repositories

[The manual](figures-of-earlier-releases.md#time-and-size-of-a-backup) has the figures. Other jobs shared the VM, whose load average was between 85
and 125, so the times are upper bounds.

Everything but packs takes 192 bytes per repository in the first backup. A third backup, after only the background load's
pushes, still took 12.5 s and added 3.3 MB, since it rewrites the large pool's manifest and the list of 10,001 pools.

The restore did not finish in the time for which the VM was available. It restored about 50 forks per second, a little
under the 55 of the import. Each costs four git processes and about eight requests, and a thread dump showed no single one
dominating. All 18,210 restored repositories had the source's ID, settings, refs and pool. Whether a complete restore stays
within 1.1 times the stored bytes was not measured at this size. With 13 repositories the ratio was 0.88.

The next thing to try is to push a pool's packs once, into one staging repository, and give each fork its refs with the
`source` of the ref API. That needs no git process per fork, but that API first needs ref names that are not UTF-8.
