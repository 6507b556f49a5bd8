# An update could not delete the default branch

**Found by:** a model tester of the operator's tools.

**Symptom:** After the source deleted the branch that its `HEAD` names, every `import --update` failed.

**Cause:** No push may delete the default branch.

**Fix:** The update sets a placeholder for the duration of its push. The next update replaces one that a killed run has left.

**Cost:** Two more changes of settings, with their events, for that update.

**Test:** `ProvenanceTest.followsSourceThatDeletesItsDefaultBranch` and `replacesPlaceholderBranchOfKilledUpdate`
