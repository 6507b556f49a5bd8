# Salvage did not list a repository that was written after the recovery

- **Found by:** a model tester of recovery.
- **Symptom:** After a push of 70 tags between `recover-tablet` and salvage, the output omitted that repository, although it had
  become private and had lost a hidden prefix.
- **Cause:** The only mark was the version of the record's cell, which any rewrite raised.
- **Fix:** The decoded record has `unreported_revocation`, with the settings that the recovery turned off. Every writer and a
  detach carry it, and salvage clears it after it has printed the repository.
- **Cost:** One field in the record, from cluster version 3.
- **Test:** `SalvagerTest.listsRepositoriesWhoseRecordWasRewrittenAfterTheRecovery`.
