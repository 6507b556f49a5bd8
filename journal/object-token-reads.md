# Reads with an object token failed

- **Found by:** model testers of the store and of the REST API.
- **Symptom:** 500 after the merged branch was deleted or collected during the callback, and 400 for an archive with
  `%(describe)`.
- **Cause:** The quarantine relied on the current refs for objects outside the pack. `%(describe)` used the commit graph,
  which lacks pushed commits.
- **Fix:** The quarantine lists all that the new refs reach in the pool, and [GC keeps that](object-token-after-detach.md).
  `Ancestry` walks pushed commits by their parents.
- **Cost:** With a callback, each push computes and stores one reachability bitmap.
- **Tests:** `PreReceiveTest.tokenReadsBranchThatIsDeletedAndCollectedDuringCallback` and
  `tokenReadsArchiveThatDescribesPushedCommit`.
