# A resent push is reported as rejected

This bug is open.

- **Found by:** a model tester of Git clients.
- **Symptom:** libcurl repeated a POST after a lost connection. git printed `[remote rejected]`, although the ref had moved.
- **Cause:** The second copy has a stale old ID. The protocol has no request ID, so its bytes are those of a second client of the
  same subject that races with the same update. P4 requires a rejection for that client.
- **Failed attempt:** Before a rejection, the front end searched the ref log for an equal push of that subject, and answered
  "outcome unknown". That broke P4 without any fault: 3 of the chaos seeds 31001 to 31006 failed, since two clients had
  deleted the same tags or created the same branch. The change was undone.
- **Rejected:** Answering `ok` would let both racing pushes win.
- **Not tried:** Redirecting the advertisement to a URL with a nonce, which git would then use for its POST.
- **Test:** `WriteOutcomeTest.resentPushIsNotRejected` is expected to fail.
