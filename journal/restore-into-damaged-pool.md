# A restore into a damaged pool exited with 0

**Found by:** a model tester of the operator's tools.

**Symptom:** The pool had lost a chunk and still had a fork. The restored repository could not be cloned.

**Cause:** The new repository inherits the refs of a live member. Only what the restore pushed on top was read back.

**Fix:** In a pool that the command did not create, it reads back the whole history, less what it read for the previous
member. A failure names the pool to verify. That read can come from a front end's cache, so the command also runs `verify` on
the pool, and fails a repository that it reports as affected.

**Cost:** One clone and one `verify` per existing pool that gains a member in a run, and one small fetch per further member. A damaged
pool is verified for each new member. Not timed.

**Tests:** `restorePublishesNoRepositoryWhoseInheritedHistoryIsUnreadable` and `restoreFindsLostChunkThatTheFrontendStillCaches` in
`ImportPoolTest`
