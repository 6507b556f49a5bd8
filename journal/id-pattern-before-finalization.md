# An SSH key with an `id:` pattern broke a rollback

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a rollback to 0.2.0, listing the keys and deleting that key got 400, and `backup create` failed.
- **Cause:** The pattern is a new stored format, but was written at cluster version 2.
- **Fix:** Adding or updating such a key is a 400 before cluster version 3.
- **Cost:** None.
- **Test:** `SshTransportTest.idPatternNeedsClusterVersion3`.
