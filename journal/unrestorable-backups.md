# A valid backup could not be restored

**Found by:** a model tester of release 0.2.0.

**Symptom:** A fork failed if upstream had a branch `packtable-import`. So did a history that several pushes had built beyond
`max_pack_size` or the expansion limit.

**Cause:** A restore was one push, with a constant temporary default branch.

**Fix:** That branch has a random name. A push that a front end refuses as too large is halved: by commits, then by blobs,
then by refs. See [the design](transfer-records.md).

**Cost:** The refused attempts are sent in vain, and a split update is not atomic.

**Test:** `BackupGuardTest.restoresForkWhateverBranchesUpstreamHas` and `SplitTransferTest`. The expansion limit raises the
same exception; no test reaches it through a restore, since that takes 8 GiB.
