# A write that spanned a recovery erased its mark

- **Found by:** a model's review of the code.
- **Symptom:** A request read a repository's record. Another hid a ref, and a recovery undid that. The first request then rewrote
  the old record with a new version, so it no longer counted as reverted. A detach and an update of an SSH key had the same gap.
- **Cause:** The recovery restored the cell version that the write was conditional on.
- **Fix:** `Condition.SameGeneration` fails a write if its partition was recovered since the read. Every write that starts from a
  repository's record has it, and so does the update of a key. The retry reads the restricted record.
- **Rejected:** Storing the read's version in the record does not cover a detach, whose copy is in another tablet. Reading again
  before the write only shortens the gap.
- **Cost:** A new kind of condition in the table's protocol, from cluster version 3. Writes in flight retry after any recovery.
- **Tests:** `SalvagerTest.writeThatSpansARecoveryKeepsRefsHidden`, `TabletRecoveryTest.lossyRecoveryMarksCellsUntilTheyAreWritten`
  and `MetadataTableContract`.
