# The chaos checker excused maintenance that hung

- **Found by:** a model's review of the checker.
- **Symptom:** Between faults, it accepted every maintenance call that the client abandoned after 60 s. A deadlock would have passed.
- **Cause:** The excuse was meant for a call that waits for its pool's lease, but did not look for a holder of that lease.
- **Fix:** The history must have overlapping maintenance of the same pool. `PoolLineage` derives the pools from creations, forks,
  renames and detaches.
- **Rejected:** Any overlap. The workload starts many calls in 60 s, and those of the same pool queue behind a call that hangs, so they
  would excuse each other. The other call must have started earlier, or have succeeded during the wait. The first call that hangs then
  has no excuse.
- **Cost:** The history does not have automatic maintenance, so a wait of 60 s for that alone now fails a seed.
- **Tests:** `RefusalCheckerTest.abandonedMaintenanceNeedsOverlappingMaintenanceOfItsPool` and
  `abandonedMaintenanceCallsDoNotExcuseEachOther`.
