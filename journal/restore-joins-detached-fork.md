# A restored upstream joined a detached fork's pool

**Found by:** a model tester of release 0.2.0.

**Symptom:** A private fork was detached after the backup. Restoring its upstream made them siblings again.

**Cause:** The restore took the pool of any live repository with a former member's ID.

**Fix:** It follows the pool's own ID, and the links that earlier restores have stored. See [the
design](transfer-records.md).

**Cost:** One record write per new pool.

**Test:** `BackupGuardTest.upstreamDoesNotJoinPoolOfDetachedFork`
