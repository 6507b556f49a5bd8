# A restore does not rejoin a pool that was restored before cluster version 3

This bug is open. Release 0.2.0 did not have it.

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Upstream was restored by 0.2.0 or before `finalize-upgrade`. A fork that is restored later has all its refs, but a new pool.
- **Cause:** A restored pool has a new ID, and only cluster version 3 stores the link to it.
- **Rejected:** Finding the pool through a live member's ID, as 0.2.0 did. That member may have been detached, and the restore would put
  other repositories into its private pool.
- **Test:** `BackupGuardTest.forkRejoinsPoolThatWasRestoredBeforeVersion3` is expected to fail.
