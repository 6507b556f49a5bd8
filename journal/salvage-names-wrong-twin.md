# Salvage reported a change under the name of another repository

- **Found by:** a model tester of the fix for [revived repositories](revived-repository-id.md).
- **Symptom:** After a lost detach, salvage said that the live copy had a new ID, although the revived source had. The runbook
  advised deleting that one.
- **Cause:** The changes of ID and settings were printed with the name in the record, before salvage replaced a name that was taken.
- **Fix:** Both are printed after the repository has a name of its own. The runbook says to compare the two.
- **Test:** `SalvagerTest.sourceOfALostDetachGetsANewId`.
