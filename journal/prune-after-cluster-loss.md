# A schedule pruned the only good snapshot

**Found by:** a model tester of release 0.2.0.

**Symptom:** `backup create` and `prune` ran against an empty replacement cluster, and deleted the lost cluster's last
snapshot.

**Cause:** A snapshot named no cluster, so the newest counted as the best.

**Fix:** Snapshots name their cluster. Of each, `prune` keeps the newest, and the newest that has a repository. See [the
design](transfer-records.md).

**Cost:** Snapshot format 2, from cluster version 3 on. The last snapshot of a cluster stays until `--forget-cluster`.

**Test:** `BackupGuardTest.pruneKeepsNewestSnapshotOfEachCluster` and `emptySnapshotDoesNotReplaceTheLastCopy`
