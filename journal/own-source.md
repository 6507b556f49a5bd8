# A request whose `source` was its own repository failed beside a push

- **Found by:** a model tester of the REST API, in 6 of 124 merges.
- **Symptom:** A merge got 409 "missing necessary objects" while its branch got a fast-forward. A ref update beside a detach was refused because
  its source was "not in the pool".
- **Cause:** The request read the repository twice, as target and as source. The merge resolved `revision` in the newer state, and the push checked
  it against the older one.
- **Fix:** A `source` that names the request's repository counts as none, in merges, ref updates and reads.
- **Cost:** None.
- **Tests:** `ConcurrentChangeApiTest.mergeFromOwnRepositorySucceedsBesidePush` and `refUpdateFromOwnRepositorySucceedsBesideDetach`.
