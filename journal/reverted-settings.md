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
- **Limit:** Names and ref prefixes are only reported. Their closed state would be to hide every ref, which takes all of the
  tablet's repositories out of service. A request that reads a record before the lost write, and rewrites it after the
  recovery, keeps the old settings. The fix needs cluster version 3. A model tester found two more gaps, for which no fix has
  been tried. Salvage omits a repository whose record was rewritten first, as by a push of many refs. And a lost `name_history` cell
  reads as "never reused", so an older token opens the name's next repository.
- **Cost:** The operator confirms each public repository and each key of the tablet. Every 64th other recovery of one tablet
  counts as lossy. `TabletRecord` and `RecoverTablet` have one more field each.
- **Tests:** `SalvagerTest.recoveryRestrictsSettingsUntilTheyAreUpdated`, `SshTransportTest.recoveryDisablesKeyUntilItIsUpdated`
  and `TabletRecoveryTest.lossyRecoveryMarksCellsUntilTheyAreWritten`.
