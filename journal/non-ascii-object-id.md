# A non-ASCII object ID caused a 500

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** An `old_id` with U+0430 got 500.
- **Cause:** JGit's `ObjectId.isId` checks only the low byte of each character. All other callers pass byte strings.
- **Fix:** The UTF-8 bytes are checked.
- **Cost:** None.
- **Test:** `CommitApiTest.refusesNonAsciiObjectId`.
