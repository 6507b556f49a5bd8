# GC of an inconsistent pool was an internal error

- **Found by:** a model tester of the REST API.
- **Symptom:** The request got 500 "internal error", although GC had refused the pool on purpose.
- **Cause:** No status was assigned to the refusal.
- **Fix:** It is a 409 that advises `verify`, and names no other member of the pool.
- **Cost:** None.
- **Test:** `RepositoryApiTest.gcOfInconsistentPoolAdvisesVerify`.
