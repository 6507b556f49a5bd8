# Overlapping maintenance dropped a GC or repeated a compaction

**Found by** a model tester of the store. An automatic GC that was due during a compaction waited for the next sweep. A
compaction that took longer than `sweep_interval` never finished.

**Causes.** `collectIfDue` gave up if the lease was taken. The sweep raised the write floor above every write that had begun
before the previous sweep, running or not.

**Fix.** That GC is scheduled again, one grace period later. The floor stays at or below the version at which an active lease was
taken. A lower floor is always safe, so this does not make safety depend on the lease's clock.

**Cost.** Garbage that is newer than a running compaction waits for a sweep after it.

**Test.** `OverlappingMaintenanceTest`.
