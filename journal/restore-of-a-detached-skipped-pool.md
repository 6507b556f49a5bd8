# A restore gave useless advice for a repository in a skipped pool

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A repository was detached, and the next backup skipped its new pool. A restore of that snapshot said to use an earlier one.
  A restore of the earlier one, which had the repository, said the same.
- **Cause:** The second restore adds missing pools by their ID, and a detach changes that.
- **Fix:** The error and the manual say to restore such a repository by name, which works. The command still exits with 1 until then.
- **Not done:** Matching by repository ID, since the IDs of a large pool do not fit into the record of a restore.
- **Test:** `BackupGuardTest.restoreTellsHowToFindARepositoryThatWasDetachedIntoASkippedPool`.
