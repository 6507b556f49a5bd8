# A default branch made a backup unrestorable

**Found by:** a model tester of the clients, by reading.

**Symptom:** The first push to a repository created `refs/heads/refs/heads/main`, which became its default branch. The restore of that
repository failed with 400. So did one whose default branch had over 1,000 characters.

**Cause:** A push can choose any valid branch, but `PATCH` refuses those two as mistakes.

**Fix:** With `default_branch_base64`, `PATCH` accepts any valid branch. Import and restore send that field for such names.

**Regression:** The bytes in an export's `packtable.json` then overrode a `HEAD` that had been changed since. The reader now drops them
(`everyTransferKeepsDefaultBranchThatIsNotUtf8`).

**Cost:** None.

**Test:** `BackupGuardTest.restoreKeepsDefaultBranchThatOnlyAPushCanChoose`
