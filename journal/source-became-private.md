# A write got 503 when its source became private

**Found by** a model tester's record of client requests.

**Cause.** The store refused every write whose public `source` had become private, since it did not know the caller's grant.

**Fix.** It asks `PushPolicy.canReadPrivateSource`. A caller with a grant on the source goes on. Any other gets 404, as a new request would.

**Cost.** None.

**Test.** `ConcurrentChangeApiTest.adminUpdatesRefFromSourceThatBecamePrivate` and `AccessRuleTest.refIsNotCopiedFromASourceThatHasBecomePrivate`.
