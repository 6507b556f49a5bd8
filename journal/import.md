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
