# An export rewound a retired copy

**Found by:** a model that read the code. A model tester of the operator's tools reproduced it.

**Symptom:** A deleted repository was restored from an older backup. The next export took its copy out of `@retired`, and
dropped the only refs to its last commits.

**Cause:** Retired copies were matched by ID, and a restore reuses the ID.

**Fix:** Only a copy that was retired in the same step moves to a new name.

**Cost:** An export that is killed between those two moves fetches the repository again.

**Test:** `ExportTest.restoreOfOlderBackupLeavesRetiredCopyUnchanged`
