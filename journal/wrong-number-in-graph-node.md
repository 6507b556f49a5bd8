# Verify could not repair a commit whose file has another number

**Found by** a model's review of [the repair of object numbers](object-number-repair.md).

**Symptom.** `verify` named a repository as affected, although its pool stored every object that it needs. Only salvage helped, which
moves the ref back.

**Cause.** In a pool that 0.1.0 had damaged, a push could link a commit to a tree or blob under a number that was never published, or a
compaction could drop such an object, which a later push stored under a new number. The old number is in an immutable graph node.

| Option | Decision |
| --- | --- |
| Store the object again under the old number | No. A node lists numbers without IDs, so with two missing numbers the assignment is a guess, and a wrong guess serves wrong bytes. |
| Rewrite the nodes | No. Every front end caches them by number. |
| Detach the repository, and find its objects by ID | Built |

**Fix.** `RepairClosure` takes what the graph data reaches, and replaces the missing numbers by a walk of the affected commits' trees
through the local indexes. A detach uses it if the ordinary plan meets a missing number. `verify` detaches an inconsistent member for which it
finds everything. The copy is a push, which hashes every object and checks connectivity, so a wrong selection fails before the move.

**Cost.** The repository stops sharing storage. Each level of those trees costs a scan of the local indexes, and each round of the detach
sends the whole history. A repository whose history exceeds one push may stay affected.

**Tests.** `PoolRepairTest.verifyRepairsCommitWhoseFileHasANewNumber` and `verifyReportsCommitWhoseFileHasNoNumber`.
