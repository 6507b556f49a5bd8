# Migration from cluster versions 1 and 2

## Problem

Release 0.4.0 ran at cluster versions 2, 3 and 4. Version 2 kept a second way to do many things: event marks written after the
commit, quarantine IDs without probes, frames without checksums, an operator's consent carried by pings, and a CLI that
tolerated a cluster without transfer records. Every new mechanism had to be reasoned about at three versions, and the store's
simulation had a weaker oracle for one of them.

## What there is to migrate

No stored byte needs rewriting. `finalize-upgrade` of 0.3.0 was one write of the tablet map, and version 3 already reads what
version 2 left: shard marks are published by the next reader, and the ID registry is filled by its first use. So the migration
is that same write, made by the storage nodes themselves, and the only question is when it is safe.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Refuse version 2, and ask for 0.3.0 and its `finalize-upgrade` first | The operator needs a second release, and a cluster that has lost its placement quorum is stuck. |
| An offline command per node | The map is a replicated cell with a copy on each node, so a crash between two nodes leaves two versions. |
| Treat a stored 2 as 3, and write nothing | Processes of 0.3.0 would go on serving those of 0.2.0, which then read formats that they do not know. |
| The placement leader raises the version at its first tick | In a rolling upgrade the result depends on which node leads, and a front end of 0.2.0 may still be served by a node of 0.3.0. |
| The leader raises it once no node that could serve 0.2.0 answers | Chosen. It needs no census of front ends, because the new handshake refuses them. |

Three rules complete it:

- Clients of the tables treat version 2 as unsupported, so no new front end writes before the raise. Storage nodes and the
  operator's commands accept it, since a rolling upgrade and `recover-tablet` need them.
- The handshake refuses 0.1.0 by its protocol ID, and 0.2.0 by the absence of `sends_checksums`.
- A node of an unmigrated cluster is not admitted while a peer answers with such a release. Without that rule, two new nodes
  of three would convert their stores beside a running old one. A peer that is down does not block, or a dead machine would
  prevent the upgrade. If it returns with the old release, it is cut off as by a partition.

Version 2 goes to 3 and not to 4, because front ends of 0.3.0 may be running, and the rollback to 0.3.0 stays possible.
A map of 0.1.0 has no version, like that of a new cluster, and goes to 4.

## Checks

`VersionMigrationTest` crashes each node at each disk write of the migration. `StoredFormatTest` opens, extends, finalizes and
compacts the three fixtures, and restores their backups. These ran by hand, with 3 storage nodes, 1 front end and stock git:

| Run | Result |
| --- | --- |
| Each of 0.1.0, 0.2.0 and 0.3.0 writes flask's history (26,392 objects), with forks, a detach, a deletion, a rename, an SSH key, an unread event (none in 0.1.0) and a backup (an export in 0.1.0). This build opens, finalizes and compacts it, and restores the backup. | Equal refs, clean `git fsck` and `verify`. The old cursor returns exactly the unread event. |
| One new node joins a running cluster of 0.1.0 or 0.2.0 | It is not ready and logs the step. The old cluster takes pushes, and the old release reopens that node's stores. |
| A front end of 0.1.0 or 0.2.0 stays up through the upgrade | It answers 503. |
| 0.3.0 at version 2: rolling upgrade of the storage nodes, rollback and second upgrade under pushes, then finalization | The version rises after the last node. None of 223 pushes failed or was lost, and each has one event. |

## What remains

- `sends_checksums` and `supports_hint_paging` are always set, for 0.3.0. They can go with cluster version 3.
- An `object_token` that 0.3.0 issued at version 2 opens nothing on a new front end. It expires with its callback's timeout.
