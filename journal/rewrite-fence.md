# Space reclamation could undo a delete

**Found by** a model that read `SpaceReclaimer`, and reproduced in a unit test.

**Symptom.** A cell that was deleted while its value moved to a new file came back. In a tablet that had moved away, nothing would ever delete it again.

**Cause.** The reclaimer read a cell and later wrote it unconditionally.

**Fix.** `RewriteFence` drops from a rewrite the keys that were deleted since it began. Checking the tablet's epoch would not cover the delete of a single cell.

**Cost.** One more synced write per rewritten batch, so that deletes in progress are visible first.

**Test.** `SpaceReclaimerTest.rewriteDoesNotUndoConcurrentDelete`.
