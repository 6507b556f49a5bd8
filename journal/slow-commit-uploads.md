# Slow uploads of commits excluded polls

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** Beside 48 uploads to `/-/commits` at 20 KB/s, polls of other repositories got 503.
- **Cause:** The body was read in a `small` slot.
- **Fix:** The upload holds only request memory, and half as much until it is complete. It then takes a `push` slot.
- **Cost:** None.
- **Test:** `CommitApiTest.uploadOfCommitHoldsNoSlot`.
