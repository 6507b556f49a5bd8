# A restore into a damaged pool exited with 0

**Found by:** a model tester of the operator's tools.

**Symptom:** The pool had lost a chunk and still had a fork. The restored repository could not be cloned.

**Cause:** The new repository inherits the refs of a live member. Only what the restore pushed on top was read back.

**Fix:** In a pool that the command did not create, it reads back the whole history, less what it read for the previous
member. A failure names the pool to verify. The read can come from a front end's cache, so it does not replace `packtable
verify`.

**Cost:** One clone per existing pool and run, and one small fetch per further member. Not timed.

**Test:** `ImportPoolTest.restorePublishesNoRepositoryWhoseInheritedHistoryIsUnreadable`
