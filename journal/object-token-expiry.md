# An object token outlived its callback

- **Found by:** a model tester that checked recorded requests.
- **Symptom:** After the push's front end was killed during the callback, `object_token` read the rejected push and later
  commits for 2 minutes.
- **Cause:** Only that front end deletes the quarantine cell, and the lifetime of the token was unrelated to the timeout of
  the callback.
- **Fix:** The token expires 10 to 11 s after the callback starts.
- **A mistake:** An expired token then got 401, although one whose callback has ended gets 404. Both now get 404.
- **Cost:** A front end whose clock is ahead by N seconds accepts the token for N seconds less.
- **Tests:** `PreReceiveTest.objectTokenExpiresWithCallbackTimeout` and `expiredObjectTokenFindsNoRepository`.

## The second fix

The token still worked until it expired. That was first thought to be unavoidable: if the push's front end is cut off, no other process can tell
whether the forge has answered. A model's review noted that the read can then be refused.

From cluster version 3, a read puts a request cell, and waits until the push's front end has copied that cell's version, or a later one, into a
confirmation cell. That front end polls the request, and checks after each poll that its callback is still running. So a read succeeds only if the
callback was running at some instant during it, and no clock decides that. Without a confirmation in 10 s, it gets 503. A waiting read holds no
slot and no CPU permit. A front end whose deletion of the cell fails repeats it in the background, so that waiting reads get 404 sooner.

| Option | Why not |
| --- | --- |
| A lease that the front end renews | The token would outlive a crash by the lease's duration, and depend on clocks. |
| The front end deletes each request to confirm it | A tablet recovery that undoes the request would look like a confirmation. |
| A list of closed quarantines in memory | It changes nothing on any other front end. |

- **A mistake:** The first version waited, and then queued for its slot, while it held its CPU permit, which the holders of the slots needed. On a real cluster,
  50 parallel reads then made their callback time out, although 20 passed in one process. Sharing probes between reads did not help, but was kept, since it bounds the writes.
- **Measured:** On 2 shared, overloaded cores with 3 storage nodes and 2 front ends, 50 parallel reads took 0.15 to 0.24 s with the token and 0.24 to 0.35 s with an admin's.
  Sequential ones took 45 to 75 ms each. After the push's front end was killed, a read got 503 after 10 s, and the next one 404.
- **Cost:** Each read takes two metadata writes, which it shares with concurrent reads on its front end, and polls at a quarter of the time that it has waited,
  from 1 to 50 ms. Each callback polls likewise, about 220 times in 10 idle seconds. A callback can make fewer sequential reads before its
  timeout, and they wait while the push's front end pauses. There is one new kind of cell.
- **Limit:** Front ends of 0.2.0 neither ask nor confirm, so only the expiry applies before finalization.
- **Tests:** `QuarantineTest.quarantineOfCrashedInstanceIsUnreadable`, `PreReceiveTest.objectTokenEndsWithAFailedFrontend` and `tokenReadsInParallel`,
  and `RequestContextTest.releasedCpuPermitIsNotRenewed`.
