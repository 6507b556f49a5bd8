# A rebase applied a commit that git drops

- **Found by:** a model tester of clients and the API.
- **Symptom:** A change that a merged branch had made and reverted returned with the rebase of an equal patch. 5 of 600
  generated rebases differed from git.
- **Cause:** The candidates for an equal patch came from the simplified path log, which omits such a branch.
- **Fix:** They come from the full history of the path.
- **Cost:** The search visits the merged branches too.
- **Test:** `CommitApiTest.rebaseDropsPatchThatMergedBranchReverted`.
