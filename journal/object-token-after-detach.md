# A detach ends the `object_token` of a running callback

This bug is open, and no fix has been tried.

- **Found by:** a model tester of the store.
- **Symptom:** After a detach, the token's reads get 404. The write continues in the new pool with the callback's verdict.
- **Cause:** The quarantine is stored in the former pool, and the token's reads look only in the current one.
- **Possible fix:** A detach could wait for the repository's quarantines, which last about 11 s at most.
- **Test:** `PreReceiveTest.objectTokenSurvivesDetach` is expected to fail.
