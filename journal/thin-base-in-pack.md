# A complete thin pack was rejected

**Found by** the store simulation, whose model was then changed to allow it. GC removed a delta base during a push, and the push
got "missing necessary objects", although its pack held that base too.

**Cause.** The ID of a delta is known only once it is resolved. The resolver looks up all missing bases at once, and so took the
repository's copy of a base that was itself a thin delta of the pack.

**Fix.** After the resolution, `ThinBases` points each such delta at the pack's entry. It skips a change that would close a cycle,
since two entries can be deltas of each other. It first compares both copies: the delta was hashed with the repository's, so a
colliding entry would change its content unnoticed. A base that GC has dropped and a push has restored is found again by its ID.

**Rejected.** Resolving the missing bases one at a time does not help, because no order is known to put a base before its deltas.

**Cost.** Both copies of such a base are read once. Stock git names a base in the pack by offset, and is not affected.

**Test.** `StaleSnapshotTest.thinPushUsesItsOwnDeltaBase` and the two tests after it. The simulation no longer allows the rejection.
