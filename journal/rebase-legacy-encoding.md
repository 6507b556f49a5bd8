# A rebase garbled a commit in a legacy encoding

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** git could not decode the author and message of an EUC-JP commit that was rebased with a non-ASCII committer.
- **Cause:** The committer was written in UTF-8 under the old `encoding` header.
- **Fix:** Such a commit is converted to UTF-8.
- **Cost:** None.
- **Test:** `CommitApiTest.rebaseKeepsTextOfLegacyEncoding`.
