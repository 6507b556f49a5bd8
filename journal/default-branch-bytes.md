# A default branch that is not UTF-8 was lost

**Found by:** a model tester of the operator's tools.

**Symptom:** The restored or exported repository had a dangling `HEAD`. An import had the same defect.

**Cause:** The API had the name only as text, with U+FFFD for the other bytes.

**Fix:** Such a repository also has `default_branch_base64`, which backups and exports keep.

**Cost:** An optional API field. A front end of 0.2.0 does not know it, and older backups lack the bytes.

**Test:** `BackupGuardTest.everyTransferKeepsDefaultBranchThatIsNotUtf8`
