# A request waited for a maintenance lease without an end

- **Found by:** the [chaos run](chaos-refusals.md), where requested GCs and compactions were still in `Lease.acquire` after 100 s.
- **Cause:** The wait had no timeout, and did not notice a disconnect. An abandoned request kept its maintenance slot, and later took the lease
  from callers that were still waiting. Which holders caused the waits of that run was not traced. A [queued major compaction](queued-major-compaction.md)
  was one possible holder.
- **Fix:** The wait ends when the client disconnects. After an hour, like the wait of `verify` for memory, the request gets 503 with "other
  maintenance of pool ID did not end within 60 minutes". The task has not started by then. Salvage and the index rebuild have the same limit.
- **Rejected:** A timeout of a minute would refuse every GC behind the compaction of a large pool, although the API promises a report "when they
  are done" and no latency. Taking over the lease is safe, but two long GCs would then preempt each other until one fails.
- **Cost:** A request behind over an hour of maintenance must be repeated. A wait of 100 s under overload is still possible.
- **Tests:** `LeaseTest.acquireIsRefusedAfterItsTimeout`, `acquireEndsWhenItsRequestIsCancelled` and `acquireWaitsForLongMaintenance`.
