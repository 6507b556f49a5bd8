# An object token outlived its callback

- **Found by:** a model tester that checked recorded requests.
- **Symptom:** After the push's front end was killed during the callback, `object_token` read the rejected push and later
  commits for 2 minutes.
- **Cause:** Only that front end deletes the quarantine cell, and the lifetime of the token was unrelated to the timeout of
  the callback.
- **Fix:** The token expires 10 to 11 s after the callback starts.
- **A mistake:** An expired token then got 401, although one whose callback has ended gets 404. Both now get 404.
- **Limit:** No fix is possible for the time until it expires. Take two runs in which the push's front end is cut off from the
  cluster, and in only one of which the forge has answered. Every other process sees the same in both, but the token must work
  in the one and fail in the other. Heartbeats would shorten the time, and refuse valid reads whenever that front end pauses.
- **Cost:** A front end whose clock is ahead by N seconds accepts the token for N seconds less.
- **Tests:** `PreReceiveTest.objectTokenExpiresWithCallbackTimeout` and `expiredObjectTokenFindsNoRepository`.

## Checked again

Another model checked the limit against the code. The argument holds only if the token must work while the push's front end is cut off. A read could
instead get 503 unless that front end confirms it, which would be exact and need no clock. That was not built. Front ends talk only through the table, so
each read would take two metadata writes, and each callback would poll. A callback that makes many reads in its 10 s would then time out.

Two cheaper changes gain nothing. A deletion that fails for lack of a quorum has already been retried for `cluster.request_timeout`, 15 s by default, so
the token has expired before a retry in the background. A list of closed quarantines in memory would pass `objectTokenEndsWithAFailedFrontend`,
and change nothing on any other front end.
