# Maintenance got 503 when its pool was deleted

**Found by** a model tester's record of client requests.

**Cause.** The request resolved its name to a pool once. That pool is deleted after its last member is deleted or detached.

**Fix.** It resolves the name again. It runs on the new pool of the same repository, and otherwise gets 404.

**Cost.** None.

**Test.** `StaleSnapshotTest.maintenanceOfDeletedPoolFindsNoRepository` and `maintenanceOfDeletedPoolFollowsDetach`.
