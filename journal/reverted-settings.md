# A tablet recovery made a private repository public

- **Found by:** a model's review of the journal.
- **Symptom:** `recover-tablet` from a stale replica undid a change of settings or the deletion of an SSH key, and nothing
  said which.
- **Cause:** Readers trusted a cell whose later writes could be lost.
- **Fix:** A lossy recovery skips 2^46 versions instead of 2^40, so a cell's version shows whether it predates one. Such a
  repository record is decoded as private and without force pushes, and such a key as disabled. Every writer starts from the
  decoded record, so a push or detach stores the restriction. Salvage lists each of these repositories.
- **Rejected:** Letting the command rewrite the records leaves them open until it reaches them, and for good if it crashes.
  Using the existing skip would also restrict after lossless recoveries, and after those of earlier releases.
- **Later fixes:** [Ref prefixes](reverted-ref-prefixes.md), [salvage's list](unlisted-reverted-settings.md),
  [a write that spans the recovery](write-across-recovery.md) and [the history of names](lost-name-history.md).
- **Cost:** The operator confirms each public repository and each key of the tablet. Every 64th other recovery of one tablet
  counts as lossy. `TabletRecord` and `RecoverTablet` have one more field each.
- **Tests:** `SalvagerTest.recoveryRestrictsSettingsUntilTheyAreUpdated`, `SshTransportTest.recoveryDisablesKeyUntilItIsUpdated`
  and `TabletRecoveryTest.lossyRecoveryMarksCellsUntilTheyAreWritten`.

## Before cluster version 3

A recovery then skips 2^40 versions whether or not it loses writes, and 0.2.0 may still serve requests. Its front ends decode a
record as it is stored, so no mark can make them refuse it, and its storage nodes would not apply a larger skip. Finalize the
upgrade to close this. `KnownMaintenanceIssuesTest.recoveryBeforeVersion3KeepsRepositoryPrivate` shows it.
