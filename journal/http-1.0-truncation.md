# A failed HTTP/1.0 response looked complete

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** curl exited with 0 for an archive that had failed after 1 MB.
- **Cause:** Closing the connection is the normal end of an HTTP/1.0 response without a length.
- **Fix:** During such a response the socket has `SO_LINGER` 0, so any early close is a reset, without a TLS `close_notify`.
- **Cost:** Two socket options for each such response.
- **Test:** `ArchiveApiTest.resetsHttp10ConnectionOnlyAfterFailure`.
