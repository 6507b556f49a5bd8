# Imports without transfer records

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** At cluster version 2, a repeated `--adopt` discarded a push, and `--update` revived a deleted repository. A fork
did not join an upstream that had been imported at that version.

**Cause:** Such a cluster stores no [transfer records](transfer-records.md), and the commands took each missing record for a
first import.

**Fix:** An update fails until the upgrade is finalized. Without a pool link, a fork joins the repository with upstream's
name if the source of upstream has all its tips.

**Cost:** No catch-up between a rolling upgrade and its finalization.

**Test:** `ProvenanceTest.refusesToAdoptWithoutTransferRecords`,
`ImportPoolTest.forkJoinsUpstreamThatClusterVersion2Imported`

The rule for pools first missed an upstream that had taken pushes. One that reaches the source's `HEAD` now counts too
(`forkJoinsUnlinkedUpstreamThatHasTakenPush`).
