# Ref updates held the slots of polls during their callbacks

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** 33 to 40 of 40 concurrent `POST /-/refs` failed after 11 s, because the reads of their callbacks stayed
  queued.
- **Cause:** A ref update waited for its callback in a `small` slot, which polls and, in 0.2.0, API reads need.
- **Fix:** It takes a `push` slot, like a commit or a merge. No write holds a CPU permit during its callback.
- **Cost:** Ref updates queue with pushes.
- **Test:** `PreReceiveTest.refUpdateHoldsNoSmallSlotDuringCallback`.
