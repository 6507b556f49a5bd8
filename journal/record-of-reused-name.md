# The reuse of a name erased the import record of a renamed repository

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `import --update` of the renamed repository failed with "no record of an import".
- **Cause:** [Records](transfer-records.md) are keyed by name, and the next import of that name replaced the only one.
- **Fix:** An import or adoption first copies the earlier repository's record to a key with that repository's ID.
- **Cost:** One more record for each reuse of a name.
- **Test:** `ProvenanceTest.reuseOfANameKeepsTheRecordOfTheRenamedRepository`
