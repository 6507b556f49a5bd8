# A squash with nothing to add created a commit

- **Found by:** a model tester that followed leads from the source.
- **Symptom:** A squash or rebase into a tree with the mode `040000` published a commit that changed no file.
- **Cause:** The merge writes canonical modes, and the result was compared by tree ID.
- **Fix:** `BranchMerger` compares the files.
- **Cost:** One tree comparison for each squashed or rebased commit.
- **Test:** `CommitApiTest.addsNoEmptyCommitToTreeWithZeroPaddedMode`.
