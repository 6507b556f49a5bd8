# Importing bare repositories

## Resuming

An import of 40,000 repositories will be interrupted, and must never overwrite a repository that users push to.

| Option | Outcome |
| --- | --- |
| A local state file of started and finished names | Rejected. Used against another cluster, it would license overwriting a repository of the same name. |
| A marker in the repository's settings | Rejected. Until its own refs are in place, a fork shows its parent's branches under its final name. |
| Build under `_import/HASH`, then rename | Chosen. The rename publishes the repository, and the cluster itself holds the progress. |

## `git push --mirror` is quadratic

The first version ran `git push --mirror`. A test with 50,000 refs did not finish in 5 minutes. Over HTTP, git passes one
explicit refspec per ref to `send-pack`, which compares each with every ref. With git 2.39 and `send-pack --dry-run`
against a local repository:

| Refs | Client CPU s |
| --- | --- |
| 1,000 | 0.7 |
| 2,000 | 2.6 |
| 4,000 | 10.5 |

That extrapolates to nearly two hours for 100,000 refs. The importer now writes the receive-pack commands itself, and
takes only the pack from `git pack-objects`.

A staging name was first derived from the repository's name alone. A later run must be able to discard a leftover that is
in the wrong pool. With one name for all runs, a concurrent run could then rename the replacement while it still showed its
parent's refs. Each attempt now adds a random suffix, and deletes the leftovers with its prefix.

## Reading back

Release 0.1.0 acknowledged pushes whose refs could not be fetched, and the import reported success.

| Option | Outcome |
| --- | --- |
| Clone each repository | Rejected. For 30,000 forks of 2 GB, that is 60 TB. |
| Index the fetched pack and compare object IDs | Rejected. The server has hashed every object, and verifies each chunk that it serves. |
| Require at least the pushed number of objects, or of commits | Used only for a push without haves. With haves, git's set is an overestimate, and skewed dates inflate even its list of commits, so a sound repository could fail forever. |
| Ask whether the tips are reachable, then fetch from them down to the history that the pool had, and check the trailer | Chosen. The cost follows what was pushed. |

## Catching up

`--update` needs forced updates. Setting `allow_force_push` around the push would leave it set after a kill, so a push option
forces them.

An update after the cut-over would undo users' pushes. A marker in the settings would need a step that operators can
forget. The server instead marks an import's entries in the ref log, and an update refuses a repository whose log has any
other entry. Looking only at the last entry is not enough: a user's push that races one update would be deleted by the next.

## Exports and identity

Naming the directories by ID would have ended their use as a tree that any Git server can serve. The layout stays, and a
copy whose ID no longer has its name moves to `@retired`. A rename is a retirement followed by a reinstatement, which also
handles two repositories that swap names, and a listing that misses one.
