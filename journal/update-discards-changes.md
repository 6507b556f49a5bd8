# `import --update` undid changes made in the cluster

**Found by:** a model tester of release 0.2.0.

**Symptom:** It discarded pushes after a restore, or if their subject started with `import:`. It brought back a former name,
a deleted repository or a former default branch.

**Cause:** It judged by ref-log subjects, and knew nothing of what it had last written.

**Fix:** An update is a compare-and-swap against the recorded refs and settings. Backups keep the record, and it outlives the
repository. See [the design](transfer-records.md).

**Cost:** Needs cluster version 3, and two record writes per imported repository.

**Test:** `ProvenanceTest.backupKeepsProvenance`, `keepsPushWhateverTheRefLogSays`, `followsRenameOnlyOnceTheManifestHasIt`,
`doesNotReviveDeletedRepository` and `keepsSettingsThatChangedInTheCluster`
