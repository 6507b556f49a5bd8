# A request missed an object that its refs reached

**Found by** a model tester, whose merge of a deleted fork got 500 and a log line that advised `verify`. The store simulation had
shown that a fetch can ignore a have or a shallow commit, and its model allowed that.

**Cause.** A request reads its refs once, and the object index later. If GC and the sweep ran in between, the index lacks objects
that those refs reach. An ignored shallow commit makes the server omit history that the client lacks.

**Fix.** A lookup that misses an ID reads the pool again. If GC has removed objects that the request's refs reach, `RemovedObjects`
searches their local indexes. Those last as long as the objects, and once they are gone too, the request gets 503.

**Rejected.** Skipping the check for a young request would rest on a clock. Answering 503 after every such GC would refuse any fetch
with an unknown have.

**Cost.** One metadata read for each lookup with an unknown ID, such as a round of negotiation with an unpushed commit or a read
of a `source`'s objects, and for each abbreviated ID. It was not timed.

**Test.** `StaleSnapshotTest.fetchRecognizesHaveWhoseIndexCellWasSwept` and `ConcurrentChangeApiTest.diffOfSweptRepositoryIsNoInternalError`.
The simulation now requires every lookup to match the request's refs exactly.
