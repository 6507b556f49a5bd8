# Backup and restore exited with 0 although data was missing

**Found by:** a model tester of release 0.2.0.

**Symptom:** A restore passed over a skipped pool, and a name that had been created again. A backup omitted `_import/mine`
and a repository that was renamed during both listings, or built on a corrupt pack.

**Cause:** Skipping counted as success, a listing by name as complete, and a pack of the right size as intact.

**Fix:** The restore fails in both cases. Only the exact form of a staging name is left out, the event feed supplies renames,
and earlier packs are hashed. See [the design](transfer-records.md).

**Cost:** `create` reads all files of the previous snapshot, and needs the feed's quorum.

**Test:** `BackupGuardTest.restoreFailsUntilSkippedPoolIsRestored`, `recreatedNameFailsTheRestoreUntilItIsFree`,
`backsUpUsersRepositoryOfTheStagingOwner`, `backsUpRepositoryThatTwoListingsMiss` and `buildsOnNoCorruptPack`
