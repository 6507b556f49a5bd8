# A push outlived its key or token

- **Found by:** a model's review of the journal and the documented caveats.
- **Symptom:** A push was applied although its SSH key was deleted, or its token expired, during the upload.
- **Cause:** Access was checked only at the start.
- **Fix:** `PushPolicy.checkAccess` reads the grant again before each attempt to commit, also for writes through the API.
- **Limit:** A key and a pool are in different partitions, so a deletion that overlaps that last write can still miss it.
- **Cost:** One more read of the key for each SSH push. A token must outlast its push.
- **Test:** `SshTransportTest.keyThatIsDeletedDuringUploadPushesNothing`.
