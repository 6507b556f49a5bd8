# Callbacks reused a connection that the forge was closing

- **Found by:** a model tester of the project's assumptions.
- **Symptom:** 5 of 10 pushes were rejected when an approving HTTP/1.0 server closed its socket 0.5 s after each answer.
- **Cause:** `java.net.http` returns the connection of an HTTP/1.0 answer to its pool.
- **Fix:** `ForgeClient` uses `HttpURLConnection`, which does not. Each blocking step runs on a virtual thread that the
  deadline interrupts.
- **Rejected:** A retry can take another closing connection from the pool. It was not built.
- **Cost:** The JDK keeps 5 idle connections to the forge, and sends a call again if its connection closes before any answer.
- **Test:** `ForgeClientTest`.
