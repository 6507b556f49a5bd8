# A changed archive got 304

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** `If-None-Match` matched after a new tag had changed the expansion of `%(describe)`.
- **Cause:** The `ETag` was the commit ID.
- **Fix:** If a `.gitattributes` mentions `export-subst`, the `ETag` also covers the visible refs and the abbreviated IDs.
- **Rejected:** Covering the refs of every archive would end its caching at each push.
- **Cost:** Each archive request, also a conditional one, first lists up to 200,000 paths.
- **Test:** `ArchiveApiTest.describesCommitByNewestTagAndChangesEntityTag`.
