# A whole restore revived deleted data in a live cluster

**Found by:** a model tester of release 0.2.0.

**Symptom:** A deleted repository was public again, and a revoked SSH key worked.

**Cause:** Nothing told a live cluster from a replacement.

**Fix:** Such a restore needs `--allow-live-cluster`. The first version of the guard refused the snapshot's own cluster even
after it had been emptied. It now accepts that, unless the snapshot has a public repository or an SSH key. See [the
design](transfer-records.md).

**Cost:** A restore reads the event feed first.

**Test:** `BackupGuardTest.restoreOfEverythingRefusesLiveCluster`, `interruptedRestoreResumesOnlyUntilARepositoryIsDeleted`
and `emptiedClusterTakesItsOwnSnapshotUnlessThatGrantsAccess`
