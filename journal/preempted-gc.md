# A requested GC failed beside a sweep

**Found by** a model tester's record of requests: a GC got 503, "other maintenance preempted GC", with no fault.

**Cause.** GC's writes require an unchanged epoch, which the sweep changes without a lease. GC passed that conflict to its caller.

**Fix.** `PoolMaintenance` starts the GC again. Neither the simulation nor the chaos checker accepts that message any more.

**Cost.** The request takes one more marking of the pool.

**Test.** `OverlappingMaintenanceTest.requestedGcSucceedsBesideSweepsAtAnyTableCall`.
