# One failure postponed GC or the sweep by hours

**Found by** a model's review of the code. An automatic GC that met an unavailable tablet waited for the next sweep. A sweep that
met one was lost until its claim expired, which takes 6 hours by default.

**Cause.** `BackgroundTasks` only logs a failure, and neither task had another trigger.

**Fix.** GC is scheduled again, one grace period later. The scan and the deletion of a sweep are each tried up to 10 times, a tenth
of the sweep interval apart. A failed scan has raised no write floor, and a repeated deletion checks for a recovery again.

Skipping the unavailable tablet was not built. The store does not know the tablets' bounds, and a large push needs every chunk
tablet, so an operator must end that outage anyway.

**Cost.** Repeated work during an outage.

**Tests.** `automaticGcIsRepeatedAfterAFailure` and `sweepIsRepeatedWithinItsIntervalAfterAFailure` in `OverlappingMaintenanceTest`.
