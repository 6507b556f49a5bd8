# Polls take seconds under overload

The main cause was the accept backlog: see [load-shedding.md](load-shedding.md). The run that showed it has not been repeated at that size.

- **Found by:** the benchmark's `overload` scenario, on 0.2.0 in the production configuration.
- **Symptom:** At 8 units a second, where 3.3 are sustained, polls took 3 s at p50 and only 1% of requests failed. The limits were
  missed for 80 s afterwards.
- **Cause, by reading:** In 0.2.0, a pack that had waited 400 ms for a CPU permit ran without one. Eight front ends share 16 cores there, and each
  has slots for all of those cores. So polls were admitted, and waited in the kernel's run queues, where no timeout applies. Clones are
  queued instead of refused, and their backlog explains the slow period afterwards.
- **Attempt:** `CpuLimiter` is a hard limit. On a smaller cluster at three times its sustained rate, polls then had a p99 of 121 and 130 ms in two
  runs, and a third run stalled. [admission-control.md](admission-control.md) has the numbers.
- **Test:** None. `CpuLimiterTest` checks the limit, but the latency comes from the kernel's scheduling of many processes.

By reading, these can still delay a poll. None was changed without a measurement:

| Path | Effect |
| --- | --- |
| `CpuLimiter.computeLoadShare` | A busy front end runs up to half as many threads as there are cores, whatever their run-queue delay. Eight front ends on 16 cores can run 64. |
| `PackSender.planPack`, and the store's workers | They compute without a permit. Only slots and the number of workers bound them. |
| `AdmissionController.shedLoad` | It refuses only queued requests, and none is queued before 12 slots per core are taken. |
