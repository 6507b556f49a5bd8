# A request that outlasted the grace period failed

**Found by** a failing seed of the chaos run, after which the docs excused it.

**Cause.** Only a pack response located its objects again after a compaction's inputs were deleted.

**Fix.** A read of a deleted chunk throws `StaleSnapshotException`. `Pool.callRelocating` then repeats the read with the current
manifest, in which the object numbers are the same. Objects, history, reachability, the planning of a fetch and delta bases use it.
A push, fork or maintenance request starts again from the current state, and `verify` keeps the segments that it has finished.

**Rejected.** Relocating each entry of a delta chain would mix the encodings of two manifests, so a whole object is read again.
Moving a read to the current refs would break a response that has already announced a ref, a version or a shallow boundary.

**After a detach.** The new pool has other numbers, but the same IDs. If the former pool has lost an object, `ObjectFinder` computes what the
request's refs reach in the new pool, and reads the copy. So files, trees and archives go on, and an object that was pushed later stays unknown.
It still gives 503 if a ref has lost history since, or if it cannot read the request's ref layers.

**Open.** A pack, a history query or a listing of refs still gets 503 in these cases:

- The repository has left its pool, whose data is gone. A planned pack is a set of that pool's numbers, and only the deleted chunks map them to IDs.
  A pack that has not started could be planned again, but it would have been queued for longer than the queue's timeout and the default grace period.
- The sweep has deleted a ref layer that it has yet to read. The merged layer has later updates, and the ref log that could undo them can be cleared.

Pinning the old data would take a metadata write for each read, and a clock to end the pins of a failed front end.
`packSurvivesSweepOfThePoolThatADetachLeft` and `listingSurvivesSweepOfItsRefLayer` are expected to fail.

**Cost.** One metadata read for each relocation. After a detach, each lookup first fails in the former pool.

**Test.** `StaleSnapshotTest.readSurvivesSweepOfCompactedSegments`, `verifySurvivesSweepOfCompactedSegments`,
`readSurvivesSweepOfThePoolThatADetachLeft` and `readAfterSweptDetachIsRefusedIfRefsHaveLostHistory`.
