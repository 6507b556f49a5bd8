# `import --update` revived a repository that was renamed and then deleted

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The manifest had the new name, no update had run under it, and the update imported the repository again.
- **Cause:** The check for a deletion read only the [record](transfer-records.md) of the current name.
- **Fix:** Without such a record, it searches all records for the source's path.
- **Cost:** An update that finds a new source lists the records once. Not timed.
- **Test:** `ProvenanceTest.revivesNoRepositoryThatWasRenamedAndThenDeleted`
