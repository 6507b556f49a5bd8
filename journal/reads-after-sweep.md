# A request that outlasted the grace period failed

**Found by** a failing seed of the chaos run, after which the docs excused it.

**Cause.** Only a pack response located its objects again after a compaction's inputs were deleted.

**Fix.** A read of a deleted chunk throws `StaleSnapshotException`. `Pool.callRelocating` then repeats the read with the current
manifest, in which the object numbers are the same. Objects, history, reachability, the planning of a fetch and delta bases use it.
A push, fork or maintenance request starts again from the current state, and `verify` keeps the segments that it has finished.

**Rejected.** Relocating each entry of a delta chain would mix the encodings of two manifests, so a whole object is read again.
Moving a read to the current refs would break a response that has already announced a ref, a version or a shallow boundary.

**Open.** A read still gets 503 if the sweep deletes a ref layer before it is read, or the pool that the repository has left. The
new layer has other refs, and the new pool has other numbers. Pinning the old data would take a metadata write for each read.

**Cost.** One metadata read for each relocation.

**Test.** `StaleSnapshotTest.readSurvivesSweepOfCompactedSegments` and `verifySurvivesSweepOfCompactedSegments`.
