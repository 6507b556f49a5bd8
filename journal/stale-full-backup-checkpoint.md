# A full backup kept deleted history

**Found by:** a model tester of the operator's tools.

**Symptom:** After a killed `create --full`, a secret was deleted. It was still in the backup after `create --full` and
`prune --keep 1`.

**Cause:** The second run built on the first one's packs.

**Fix:** A full backup reuses a finished pool only if its members and their refs are unchanged.

**Cost:** A resumed full backup copies a changed pool again in full.

**Test:** `BackupGuardTest.fullBackupResumesOnlyFromPoolsThatAreUnchanged`
