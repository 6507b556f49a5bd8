# A write was refused after it had taken effect

- **Found by:** model testers of Git clients and of recorded requests.
- **Symptom:** A push with a malformed last HTTP chunk got 400, and `["detach", "gc"]` got 503 after its detach.
- **Cause:** Work after the commit could fail like work before it.
- **Fix:** The store records the commit in the `RequestContext`, and `Problem.fromFailure` then turns every refusal into 504.
  A malformed end of the request no longer discards the report of its push.
- **Cost:** None.
- **Tests:** `WriteOutcomeTest.reportsAppliedPushWhoseLastChunkIsMalformed` and `maintenanceIsRefusedOnlyBeforeItsDetach`.
