# A verify with an `id:` token hid a loss

- **Found by:** a model tester of clients and the API, before the release of `id:` patterns.
- **Symptom:** `packtable verify` exited with 0 for a repository that had lost data.
- **Cause:** The report listed only repositories that a name pattern matched.
- **Fix:** Each affected repository is opened and checked against the whole grant.
- **Cost:** One read for each affected repository.
- **Test:** `AccessTest.maintenanceReportNamesRepositoryOfIdPattern`.
