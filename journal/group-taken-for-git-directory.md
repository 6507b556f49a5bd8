# A group counted as a Git directory

**Found by:** a model tester of the operator's tools.

**Symptom:** In a group with subgroups `objects` and `refs`, an export wrote a new repository over the copy of a deleted one,
whose private objects stayed in it. An import of such an export failed.

**Cause:** The scan stopped at any directory with two of `HEAD`, `objects` and `refs`, and nothing else compared the ID of a
copy.

**Fix:** A Git directory must also have one of Git's files or the `.git` suffix. The export compares the ID again before it
writes to a copy.

**Cost:** None.

**Test:** `ExportTest.groupWithSubgroupsObjectsAndRefsIsNoRepository`
