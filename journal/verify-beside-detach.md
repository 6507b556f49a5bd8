# `packtable verify` checked the wrong pool

**Found by:** a model tester of the operator's tools.

**Symptom:** Beside a detach, it exited with 0 although a pool had lost data. Beside a rename, it exited with 1 although none
had. With a scoped token, it printed withheld counts as 0.

**Cause:** It marked a pool as checked, and then sent the request to a member's name.

**Fix:** A pool counts only if the same repository has that name and pool after the request. The command lists again to
follow the others by ID. That misses a name that leaves and returns during one request, so the report also names its pool.

**Cost:** One more read per pool, a read of the event feed, and the response field `pool_id`.

**Test:** `VerifyCommandTest`
