# A split update exposed hidden history

**Found by:** a model tester of the operator's tools, by reading unreleased code.

**Symptom:** During an update that exceeded the limits of one push, visible temporary refs reached the history of hidden
ones.

**Cause:** The temporary refs were directly under `refs/`.

**Fix:** They are under one of the repository's hidden prefixes.

**Cost:** If all hidden prefixes are branches, an update cannot split a single commit by its blobs, and fails.

**Test:** `SplitTransferTest.splitUpdateDoesNotExposeHiddenHistory`
