# Browsing made pre-receive callbacks fail

- **Found by:** a model tester of clients and the API.
- **Symptom:** Beside 60 anonymous blames of a repository, 8 of 8 pushes were rejected because their callback could not read
  the commit.
- **Cause:** Reads with `object_token` shared the repository's `browse` queue.
- **Fix:** They have their own workload, `callback`.
- **Cost:** One more value of the `workload` label.
- **Test:** `PreReceiveTest.tokenReadsWhileBrowseSlotsAreTaken`.
