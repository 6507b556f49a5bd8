# `import --update` failed after renames

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** After a rename and back, the update reported pushes that nobody had made. A new repository with a former name
was not imported.

**Cause:** The record under a former name stays, and was taken for the current one.

**Fix:** If the record of the name does not match the refs, the repository's record with the highest update count decides. A
record of another origin does not block a new repository.

**Cost:** One listing of all records per run, after the first mismatch.

**Test:** `ProvenanceTest.followsRepeatedRenamesAndReuseOfFormerName`

**Failed attempt:** Comparing whole origins let a moved source revive a deleted repository. Only the last components of the
paths are compared (`movedSourceRevivesNoDeletedRepository`).
