# Delta bases that a partial clone lacks

## Problem

A request names its own filter, but not the one that the clone was made with. If that was stricter, the client lacks some
bases of a thin pack. git then fetches them by ID, unless `GIT_NO_LAZY_FETCH` is set. Release 0.3.0 documented that a fetch with a filter
sends a delta whole if its base is not in the pack, which made [its packs larger than git's](shallow-fetch-deltas.md).

## Option: blobs under the limit as bases

Commit 4a572327 let a `blob:limit` fetch use the client's blobs under the limit, since stock git does so. Three such fetches each of django and
jgit had 0.27 to 0.87 times git's bytes, instead of up to 2.8, and up to 4 times its cold CPU. With `tree:N` no blob was a base: the
differential test found a client that lacked one. The guess that this takes only the risk that git takes was wrong.

## Check

A model that did not write the change ran 192 fetches with `--filter=blob:limit=1m` against each of stock git (`file://`), 0.3.0 and
this build (HTTP, local clusters). They are all combinations of:

- git 2.39.5 and 2.56, protocol v0 and v2, with and without `GIT_NO_LAZY_FETCH`
- a clone with `blob:none`, `tree:0`, `blob:limit=1k` or `blob:limit=1m`
- a plain fetch, `--refetch` and `--depth=1`
- a 10 KB file that is edited, or renamed and edited

A second series edits a file in a directory of 200 files, which is renamed or not. After each successful fetch, a file's
content was compared and `git fsck` passed.

| Failed fetches of 192 | Files, with blob bases | Files, after the revert | Directories, after the revert |
| --- | --- | --- | --- |
| Only against this build | 20 | 0 | 4 |
| Also against stock git, but not 0.3.0 | 20 | 0 | 4 |
| Against all three | 12 | 12 | 12 |

Every failure had `GIT_NO_LAZY_FETCH` and a clone with a stricter filter. Those against this build alone had a rename, and ended with
`pack has 1 unresolved delta`: stock git found no base under the new name, while packtable finds bases by content.

The commit's tests were as strict for a client that keeps its filter. They no longer checked that a client without any blob can index the pack.

## Decision

The blob bases are reverted, and `ThinPackTest` and the simulation have their former assertions. `FetchTest` asserts that the fetch leaves
the old blob missing.

## Trees as bases

That left any of the client's trees as a base. With git 2.56 and `GIT_NO_LAZY_FETCH`, the wider fetch of a `tree:0` clone then failed for a renamed
directory, which works against both stock git and 0.3.0.

| Option | Result |
| --- | --- |
| Only what the client provably has | That is no tree at all, since the request of a `tree:0` clone can equal that of a blobless one. Without any tree base, a blobless fetch had 6.7 times git's bytes in 0.3.0. Not built. |
| **The trees at the paths that the pack changes** | These are stock git's preferred bases. `ThinPackTest` has the renamed directory. A blobless fetch now compares trees even if its stored deltas would do. |

## What remains

- With `GIT_NO_LAZY_FETCH`, the wider fetch of a `tree:0` clone still fails if it edits a large directory in place. It does so against stock git too, but not against 0.3.0.
- A `blob:limit` fetch keeps up to 2.8 times git's bytes. Blobs at the same path would close that gap, and would bring back the 20 failures of the table's second row.
