# A slow `import --update` undid a later one

**Found by:** a model tester of the operator's tools.

**Symptom:** A catch-up run overlapped the cut-over. Both exited with 0, `main` was forced back, and a new branch was
deleted.

**Cause:** The update read the source before the live refs, so its compare-and-swap accepted the cut-over's refs as the old
ones.

**Fix:** It reads the [provenance record](transfer-records.md) first and the source last, and starts again if the record has
changed. That order alone is not enough if the source has undone a change, since the later update then has nothing to write.
So every update raises a counter in the record.

**Cost:** One record write and one more read per repository and update. Not timed.

**Test:** `ProvenanceTest.slowUpdateDoesNotUndoLaterOne`

**Open:** A push that is already in flight can still succeed in that case. Its command exits with 1 and names the refs.
`latePushOfSlowUpdateChangesNoRef` is expected to fail. A full fix needs a fence in the write that commits the push.

**Failed attempt:** The command reverted such a push if the record matched the refs without it. A model tester showed that this
also reverts a user's acknowledged push of the same commit (`slowUpdateKeepsUsersPushOfTheSameCommitAndNamesTheRef`).
