# `prune` deleted the last copy of a detached repository

**Found by:** a model's review of the code.

**Symptom:** A fork was detached, and every later snapshot skipped its new pool. `prune` deleted the last snapshot that had
the fork.

**Cause:** `prune` kept the last snapshot with the skipped pool's ID. A detach gives the repository a pool that no earlier
snapshot has.

**Fix:** A snapshot lists the IDs of the repositories that it skips, and `prune` keeps the last copy of each.

**Cost:** One more kind of line in a snapshot, which release 0.2.0 ignores. While a pool is skipped, `prune` reads the
manifests of earlier snapshots until it has found every member.

**Test:** `BackupFaultTest.pruneKeepsLastCopyOfRepositoryThatMovedIntoSkippedPool`
