# What import, backup and restore remember

## Problem

Release 0.2.0 kept no state for these commands, and guessed. A ref log with only `import:` subjects meant "imported", which
is also true of every new fork and every restored repository. A live member's ID meant "its pool", even after a detach. The
newest snapshot meant "the best one", even of an empty replacement cluster. `ProvenanceTest` and `BackupGuardTest` reproduce
each case. Nothing here was timed.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is provenance? | In `RepositoryRecord`: it vanishes with a deletion, which is when an update needs it. | Compare-and-swap records in one partition, keyed by the imported name. A new repository costs two more writes, and a new pool one. |
| What is compared? | A ref-log sequence: a restore or a cleared log resets it. | A SHA-256 of the refs. No write covers both the record and the push, so the record accepts the digests before and after each push in flight. |
| What identifies a source? | Its relative path: two forges can both have `a/app.git`. | Its canonical path, or an export's repository ID. A moved source needs `--adopt` once. |
| Which pool does a member join? | That of a live member with a known ID or name. | A stored link from the source pool to the pool that it became. |
| Is a cluster live? | "It is not empty" forbids resuming. "It has only the snapshot's repositories" is also true after a deletion. | A restore records its start, and at its end a digest of the repository and key IDs. |
| How does a backup find a repository that is being renamed? | More listings: any number can miss it. A list of pools: the table cannot enumerate partitions. | The renames in the event feed. The price is that a backup needs the feed's quorum. |
| Is an earlier pack intact? | Its size. | Its SHA-256, so each `create` reads the previous snapshot's files. |

A 404 with a problem document is no proof of absence either, since a gateway can send one. An export retires a copy only
after a successful listing lacks the repository.

## Known gaps

- After a killed restore, the cluster counts as being restored until a restore reaches its end or a repository is deleted.
