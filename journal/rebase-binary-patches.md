# A rebase dropped or repeated a patch, unlike git

- **Found by:** a model tester of clients and the API.
- **Symptom:** With `-diff` or `binary`, a rebase answered 200 and omitted a commit that git applies or reports as a conflict. For a text
  file of over 1 MiB, it applied a patch that the target had made and reverted, which git drops.
- **Cause:** Patches were compared in the form that the diff endpoint shows. That ignores attributes, so two patches of a binary file were equal
  if they differed only in white space or position. It also calls a file of over 1 MiB binary.
- **Fix:** The comparison uses the attributes of the rebased branch, as git does in its checkout, and reads text files of up to 8 MiB, like a merge.
  If the answer depends on a larger one, the rebase is a conflict.
- **Cost:** A rebase compares text files of 1 to 8 MiB. That was not timed.
- **Tests:** `CommitApiTest.rebaseKeepsPatchOfBinaryFileThatDiffersOnlyInWhiteSpace`, `rebaseDropsRevertedPatchOfLargeFile` and
  `rebaseIsAConflictIfPatchesAreTooLargeToCompare`.
