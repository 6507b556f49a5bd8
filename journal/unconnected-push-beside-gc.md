# An incomplete push got 503 beside a GC

**Found by** a model tester, in 4 of 28 records of client requests.

**Cause.** A push that missed an object could not tell whether the sweep had deleted its index cell. It was refused whenever GC had
removed anything that its snapshot reached.

**Fix.** That check throws `StaleSnapshotException`, upon which the push makes another attempt on the current state. The lookup of
delta bases is [exact](swept-index-cells.md). A stale snapshot inside the pre-receive callback is not retried, since the next
attempt would skip the callback.

**Cost.** One more attempt.

**Test.** `StaleSnapshotTest.unconnectedPushIsRejectedAfterGc`. The simulation no longer accepts this 503.
