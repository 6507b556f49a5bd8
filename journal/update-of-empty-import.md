# An update chose the wrong default branch

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** A source was empty at its import, and got `topic` before `main`. The default branch became `topic` for good.

**Cause:** The update's own push chose the implicit default branch, and later updates took that for a change made in the
cluster.

**Fix:** The update sets the default branch before its first push.

**Cost:** One request for that update.

**Test:** `ProvenanceTest.firstUpdateOfEmptyRepositoryKeepsDefaultBranch`
