# A restored repository stalled the whole feed

**Found by** a model tester of the store. While one metadata tablet had no quorum, each page of the feed took 15 s for each
restored repository of a shard.

**Cause.** The `create` of a restored ID must follow its `delete`, which can be in any tablet's outbox. That search waited for the
full request timeout, unlike the poll.

**Fix.** A reader's search has the poll's timeout, and fails at once while a tablet is known not to answer. A writer's still
waits, since failing would refuse its request.

**Cost.** None. The restored repository's own events still wait for every tablet.

**Test.** `EventFeedAvailabilityTest.unresponsiveTabletDelaysOnlyOnePage`.
