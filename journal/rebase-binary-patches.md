# A rebase dropped or repeated a patch, unlike git

- **Found by:** a model tester of clients and the API.
- **Symptom:** With `-diff` or `binary`, a rebase answered 200 and omitted a commit that git applies or reports as a conflict. For a text
  file of over 1 MiB, it applied a patch that the target had made and reverted, which git drops.
- **Cause:** Patches were compared in the form that the diff endpoint shows. That ignores attributes, so two patches of a binary file were equal
  if they differed only in white space or position. It also calls a file of over 1 MiB binary.
- **Fix:** The comparison uses the attributes of the rebased branch, as git does in its checkout, and reads text files of up to 8 MiB, like a merge.
  If the answer depends on a larger one, the rebase is a conflict.
- **A second tester** found that this first fix compared each pair of commits anew: 10 onto 30 commits of a 2 MB file took 87 and 124 s instead
  of 4.6 s. `PatchMatcher` now keeps a digest of each patch. That tester also found four more differences from git, which are fixed: a missing last
  newline, a form feed, the unchanged mode of a binary file, and `-diff` on a symbolic link. A third found a fifth, which is fixed too: a change
  of only the mode of a binary file.
- **Cost:** A rebase compares text files of 1 to 8 MiB. That was not timed.
- **Tests:** `CommitApiTest.rebaseKeepsPatchOfBinaryFileThatDiffersOnlyInWhiteSpace`, `rebaseIdentifiesPatchesAsGitDoes`,
  `rebaseDropsRevertedPatchOfLargeFile` and
  `rebaseIsAConflictIfPatchesAreTooLargeToCompare`.
