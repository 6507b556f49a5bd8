# `backup verify` named only one damaged file per pool

**Found by:** a model tester of the operator's tools.

**Symptom:** Of two damaged packs in a chain, it named the first.

**Cause:** The first failed checksum ended the check of a manifest.

**Fix:** It checks all files of a manifest before it reports.

**Cost:** None for an intact backup.

**Test:** `BackupGuardTest.verifyNamesEveryDamagedPackOfOnePool`
