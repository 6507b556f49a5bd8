# A slow `import --update` undid a later one

**Found by:** a model tester of the operator's tools.

**Symptom:** A catch-up run overlapped the cut-over. Both exited with 0, `main` was forced back, and a new branch was
deleted.

**Cause:** The update read the source before the live refs, so its compare-and-swap accepted the cut-over's refs as the old
ones.

**Fix:** It reads the [provenance record](transfer-records.md) first and the source last, and starts again if the record has
changed. That order alone is not enough if the source has undone a change, since the later update then has nothing to write.
So every update raises a counter in the record.

A write that is already in flight needs a fence, since a push compares only the refs that it changes. The record and the
repository are in different partitions, so no single write can compare both. Three steps replace that:

1. An update marks the record before each push or change of settings, and sends the record's version with the request.
2. The front end reads the repository, checks that version, and commits only if the repository's own record is unchanged.
3. A later update that finds the mark replaces the record, rewrites the repository's settings unchanged, and only then reads.

The earlier write has then either taken effect, or must check the version again and fails.

**Cost:** One record write and one more read per repository and update, and two reads per write. A new request header, and no new
stored format. Not timed.

**Tests:** In `ProvenanceTest`: `slowUpdateDoesNotUndoLaterOne`, `latePushOfSlowUpdateChangesNoRef`,
`pushThatIsPausedBeforeItsCommitChangesNoRef` and `lateSettingsOfSlowUpdateAreNotApplied`.

**Failed attempt:** The command reverted a late push if the record matched the refs without it. A model tester showed that this
also reverts a user's acknowledged push of the same commit (`slowUpdateKeepsUsersPushOfTheSameCommit`).

**Not covered:** A first `--adopt` has no record to mark before it changes settings. That change is checked against the version, but a later update
does not rewrite the settings for it. That matters only if the front end pauses between the check and the commit.
