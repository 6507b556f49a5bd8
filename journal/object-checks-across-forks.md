# Objects of a fork bypassed the object checks

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** After a fork's admin had imported a `.gitmodules` with `url = --option`, a writer could push, link or merge it
  into upstream.
- **Cause:** Reserved names were checked only for commits that were new to the pool, and objects from a `source` not at all.
- **Fix:** `AdoptedObjectChecker` reads every commit, tag and tree that the pool has and the repository newly reaches. If a
  tree has a defective reserved entry, the commits are compared with their parents as in a push, so an inherited entry stays
  accepted.
- **Rejected:** A record of the defects that a pool has imported would save the reads, but existing pools have none. It was
  not built.
- **Cost:** A ref update or merge from a `source`, and a push of duplicates, read those objects once. It was not timed.
- **Test:** `ForkObjectCheckTest`.
