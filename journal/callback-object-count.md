# The pre-receive callback counted an object that was not sent

**Found by** a check of recorded requests. The callback of a push of 14 objects had an `object_count` of 15.

**Cause.** The server adds the empty tree to a pack with an unconnected tip, and counted it.

**Fix.** The count covers only the entries that the client sent. It costs nothing.

**Test.** `DuplicateTest.policyIsNotToldOfTheAddedEmptyTree`.
