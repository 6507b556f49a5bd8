# A lost quorum was reported as a failed callback

- **Found by:** a model tester that checked recorded requests.
- **Symptom:** A commit that lost its quorum during an approving callback got 409 "callback failed" instead of 503.
- **Cause:** One `catch` covered the HTTP call and the writes that open and close the quarantine.
- **Fix:** Only a failure of the HTTP call rejects. An unconfirmed write of the quarantine is a 503, since no ref has
  changed.
- **Cost:** None.
- **Test:** `PreReceiveTest.storageFailureDuringCallbackIsNotRejection`.
