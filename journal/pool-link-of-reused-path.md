# Imports through one path shared a pool

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** Two unrelated private repositories were imported from the same temporary directory, and became siblings.

**Cause:** The link from a source pool to its live pool was keyed by the path alone.

**Fix:** A link from a path counts only if the live pool has one of the source pool's present members. See [the
design](transfer-records.md).

**Cost:** At most one record read per member, until one matches.

**Test:** `ImportPoolTest.repositoriesFromReusedPathShareNoPool`
