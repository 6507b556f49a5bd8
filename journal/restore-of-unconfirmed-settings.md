# A restore exposed refs that a recovery had uncovered

**Found by:** a model's review of [the unconfirmed mark](reverted-settings.md).

**Symptom:** A recovery lost a hidden prefix, and a backup ran before the operator had confirmed the settings. The restored
repository had neither the prefix nor the mark.

**Cause:** A restore copies settings through the API, which cannot set the mark.

**Fix:** Restore and import add the hidden prefix `refs/` to such a repository.

**Cost:** Only its admins see or update refs until they remove that prefix.

**Test:** `BackupGuardTest.restoreHidesTheRefsOfARepositoryWithUnconfirmedSettings`
