# Restoring a skipped pool revived deleted data

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** The documented second restore, from an earlier snapshot, brought back a deleted public repository and a revoked
SSH key.

**Cause:** It restored all of that snapshot that was not live.

**Fix:** The cluster records its first snapshot, and the pools that it skipped or failed. Another snapshot adds only those.
See [the design](transfer-records.md).

**Cost:** None.

**Test:** `BackupGuardTest.restoreFailsUntilSkippedPoolIsRestored`
