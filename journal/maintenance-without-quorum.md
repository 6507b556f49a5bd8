# Maintenance misread a failed table call

**Found by** a model developer who injected refused writes, and by a model tester's reading of the sweep.

- While metadata reads succeeded and writes were refused, a maintenance request never ended. `Lease.acquire` took a refused write
  for a lease that another process holds, and tried again forever.
- One pool without a quorum ended the whole sweep, which then waited for its next interval.

**Fix.** The first write of a lease passes its failure on, as a 503. The sweep skips only that pool.

**Cost.** A maintenance request that used to wait through refused writes must now be repeated.

**Tests.** `refusedLeaseWriteIsNotTakenForAnotherHolder` and `sweepContinuesPastAnUnavailablePool` in `OverlappingMaintenanceTest`.
