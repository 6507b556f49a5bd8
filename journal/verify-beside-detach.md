# `packtable verify` checked the wrong pool

**Found by:** a model tester of the operator's tools.

**Symptom:** Beside a detach, it exited with 0 although a pool had lost data. Beside a rename, it exited with 1 although none
had. With a scoped token, it printed withheld counts as 0.

**Cause:** It marked a pool as checked, and then sent the request to a member's name.

**Fix:** A pool counts only if the same repository has that name and pool after the request. The command lists again to
follow the others by ID. A name that leaves and returns during one request still goes unnoticed.

**Cost:** One more read per pool, and a read of the event feed.

**Test:** `VerifyCommandTest`
