# One damaged file prevented every restore

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** After a bit flipped in the file of transfer records, no repository could be restored.

**Cause:** The restore read that file first, and did not catch its failure.

**Fix:** It warns and goes on. The restore of a whole cluster then exits with 1.

**Cost:** None.

**Test:** `BackupGuardTest.damagedTransferRecordsFailNoRepository`
