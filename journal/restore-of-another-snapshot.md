# An interrupted restore could be resumed with another snapshot

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a killed restore of one snapshot, a restore of a newer one exited with 0. The repositories that the first had finished
  kept their older refs, and one stayed public although the newer snapshot had it private.
- **Cause:** Only the end of a restore recorded its snapshot.
- **Fix:** The start records it too, in the same field. Another snapshot is refused unless the cluster is still empty.
- **Cost:** A resumed restore lists the repositories twice more. No format changes.
- **Test:** `BackupGuardTest.interruptedRestoreResumesOnlyWithItsSnapshot`.
