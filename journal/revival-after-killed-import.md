# `import --update` revived a repository whose import was killed

**Found by:** a model's review of the code.

**Symptom:** An import ended between the rename of its copy and the last write of its record. The repository was then
deleted, and `import --update` created it again.

**Cause:** A record without `published` counted as an import that had never given the repository its name.

**Fix:** Such a record counts as published once its unfinished copy is gone. An import that deletes that copy says so in the
record.

**Cost:** If that import is killed in turn between the deletion and that write, or the operator deletes the copy, `--update`
refuses the repository. An import without `--update` creates it.

**Test:** `ProvenanceTest.doesNotReviveRepositoryWhoseImportFailedAfterItsRename`, and
`updateResumesImportThatFailedAtItsRename` for the other side
