# A missing object was looked up for each commit

- **Found by:** a model tester of clients and the API.
- **Symptom:** A push of 4,095 commits that omitted the empty tree took over 90 s.
- **Cause:** `ObjectReferences` remembered only the objects that it had found.
- **Fix:** It also remembers the missing ones, for one snapshot of the pool.
- **Cost:** None.
- **Test:** `DuplicateTest.omittedEmptyTreeIsNotLookedUpForEachCommit`.
