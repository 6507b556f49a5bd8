# Reads with `object_token` timed out one after another

- **Found by:** a model tester of [the confirmation of quarantines](object-token-expiry.md), which had introduced it.
- **Symptom:** Without a quorum, parallel reads got 503 after 15, 30 and up to 90 s.
- **Cause:** Reads of one quarantine share a lock. Each read the table under it, even after its own timeout.
- **Fix:** A read whose timeout has passed when it gets the lock is refused at once.
- **Cost:** None.
- **Test:** `QuarantineTest.readWhoseTimeoutPassedBehindAnotherProbeCallsNoTable`.
