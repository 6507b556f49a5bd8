# An `id:` token could upload a commit for any name

- **Found by:** a model tester of clients and the API.
- **Symptom:** A write token for another repository could hold the request memory of a 16 MiB body before it was refused.
- **Cause:** An `id:` pattern was checked only after the upload.
- **Fix:** It is also checked before.
- **Cost:** One more metadata read for a commit with such a token.
- **Test:** `CommitApiTest.refusesTokenOfAnotherIdBeforeUpload`.
