# An object token outlived its callback

- **Found by:** a model tester that checked recorded requests.
- **Symptom:** After the push's front end was killed during the callback, `object_token` read the rejected push and later
  commits for 2 minutes.
- **Cause:** Only that front end deletes the quarantine cell, and the lifetime of the token was unrelated to the timeout of
  the callback.
- **Fix:** The token expires 10 to 11 s after the callback starts.
- **Limit:** No other process sees an answer that is sent to a dead front end, so after a crash the token works until it
  expires.
- **Cost:** A front end whose clock is ahead by N seconds accepts the token for N seconds less.
- **Test:** `PreReceiveTest.objectTokenExpiresWithCallbackTimeout`.
