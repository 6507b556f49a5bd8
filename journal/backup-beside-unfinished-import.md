# A backup failed beside an import

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** `backup create` reported that an `_import/` repository was in no copied pool.

**Cause:** Names from the event feed were not filtered like those from the listing.

**Fix:** One filter covers both.

**Cost:** None.

**Test:** `BackupGuardTest.backupIgnoresUnfinishedImportWhoseSettingsChange`
