# An imported fork joined an unrelated pool

**Found by:** a model tester of the operator's tools.

**Symptom:** Upstream was renamed and its name reused before its private fork was imported. The fork joined the new
repository's pool.

**Cause:** `PoolImporter` kept the parent by name.

**Fix:** `TargetPool` keeps the pool's ID. An unfinished copy that lands in another pool is deleted before anything is pushed
to it, and the parent is looked up again.

**Cost:** None without a rename.

**Test:** `ImportPoolTest.forkFollowsUpstreamThatIsRenamedDuringTheImport`
