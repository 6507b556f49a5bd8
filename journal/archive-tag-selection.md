# `%(describe)` chose the older of two tags

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** The archive of `v1.0.0` named `v1.0.0-rc1`, an older tag of the same commit.
- **Cause:** The last tag in name order won.
- **Fix:** The newest tagger date wins. As in git, a tag whose ref was renamed has the name in its object.
- **Cost:** The tag objects of one commit are read.
- **Test:** `ArchiveApiTest.describesCommitByNewestTagAndChangesEntityTag`.
