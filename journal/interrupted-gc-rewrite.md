# An interrupted GC never rewrote its segments

**Found by** a model tester of the store. A front end was killed after GC had declared objects dead. Eight sweeps later, the
pool still stored them.

**Cause.** GC cleared the pool's garbage flag before the rewrite, and an automatic GC ignored a rewrite that lost a conflict.

**Fix.** The flag is cleared after the rewrite, and a conflict schedules another GC.

**Cost.** A resumed GC marks the pool again.

**Test.** `OverlappingMaintenanceTest.automaticGcResumesAnInterruptedRewrite`.
