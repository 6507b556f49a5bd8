# An error response could be revalidated

- **Found by:** a model tester that followed leads from the source.
- **Symptom:** A 503 had the `ETag` of the file, so its revalidation got 304.
- **Cause:** `Exchange.resetResponse` kept the headers of the abandoned response.
- **Fix:** An error has no `ETag` or partial `Content-Range`, and is `no-store`.
- **Cost:** None.
- **Test:** `ArchiveApiTest.errorResponseHasNoEntityTag`.
