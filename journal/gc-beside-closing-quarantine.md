# GC on request removed what an approved push needed

- **Found by:** two model testers of [the confirmation of quarantines](object-token-expiry.md), which had introduced it.
- **Symptom:** A push built on a branch that was deleted during its callback. With a requested GC, it was rejected with "missing necessary objects":
  in 2 of 3 runs at cluster version 2, and in 12 of 32 at version 3 if its front end paused for 2 s.
- **Cause:** GC waited for a confirmation, and dropped the quarantine's objects if it closed instead. A push closes it before it commits.
- **Fix:** GC drops them only if the wait times out.
- **Cost:** If that push is rejected, its objects stay until the next GC.
- **Test:** `QuarantineTest.gcKeepsObjectsOfAQuarantineThatClosesDuringItsProbe`.
