# A write beside a detach got 503

**Found by** a model tester, in all 28 records of client requests.

**Cause.** After a conflict, a push read its repository again only in the pool where it had started.

**Fix.** It follows the name, and requires the same repository there. Its numbers and staged chunks belong to the old pool, so it
starts over from the parsed pack, and `ThinBases` finds the delta bases by ID. The callback's verdict is kept. Reading and clearing
the ref log follow a detach too. A write with a `source` gets the 400 that it would get after the detach. The detach's own pushes
into its copy follow no name, which would lead them to the original.

**Cost.** Such a push stores its objects twice, and the sweep deletes the first copy.

**Test.** `StaleSnapshotTest.thinPushFollowsDetachAtEachStep` and `refLogFollowsDetach`. The simulation accepts this 503 only after a
rename or a deletion.
