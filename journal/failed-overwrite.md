# A failed `import --overwrite` let a plain update discard pushes

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `--overwrite` or `--adopt` failed and changed no ref. The next `--update` then replaced a user's push.
- **Cause:** Before each push, the [record](transfer-records.md) accepts the refs before and after it, so that an interrupted update can
  resume. That made the user's refs count as imported ones.
- **Fix:** If the live refs are not imported ones, the record accepts only the source's refs. An adoption counts once those are live.
- **Cost:** An interrupted `--overwrite` or `--adopt` must be repeated with the same option.
- **Test:** `ProvenanceTest.failedReplacementDoesNotLetAnUpdateDiscardPushes`
