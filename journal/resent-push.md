# A resent push was reported as rejected

- **Found by:** a model tester of Git clients.
- **Symptom:** libcurl repeated a POST after a lost connection. git printed `[remote rejected]`, although the ref had moved.
- **Cause:** The second copy had a stale old ID.
- **Fix:** Before an HTTP push reports a rejection, it looks in the last 1,000 ref log entries for the push that made it
  stale. If that has the same subject and commands, the answer is "outcome unknown".
- **Rejected:** Answering `ok` would let two equal racing pushes both win. The protocol has no request ID, so their bytes are
  the same as those of a resent one.
- **Limit:** A second copy that is refused for overload, a lost quorum or by the callback while the first is still running is
  not recognized. Nor is one that is refused for overload or a lost quorum later, when the log cannot be read.
- **Cost:** Up to two metadata reads for each rejected push. The loser of two equal pushes of one subject gets "outcome
  unknown".
- **Tests:** `WriteOutcomeTest.resentPushIsNeitherRejectedNorAcknowledged` and `olderEqualPushDoesNotHideLostRace`.
