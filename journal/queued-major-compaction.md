# A major compaction held its lease while it waited for a thread

- **Found by:** chaos seed 61002, in which clients abandoned eight GCs and compactions after 60 s. The load average was over 200 on 32 cores.
- **Cause, by reading:** A minor compaction took the major lease and queued the major one behind all other background tasks. The logs of that
  seed show a backlog of such tasks, but not who held the leases. One GC that did finish took 38 s, so the load alone may explain the waits.
- **Fix:** The thread that takes the lease releases the minor one, and runs the major compaction itself. Later pushes schedule the minor ones.
- **Rejected:** Releasing a queued task's lease after some seconds would starve major compactions under constant pushes. More threads would
  need more memory.
- **Cost:** While all four background threads are busy, a pool's minor compactions wait during its major one. A sweep that finds a due
  major compaction waits for it. Neither was timed.
- **Test:** `OverlappingMaintenanceTest.majorCompactionWaitsForNoThreadWithItsLease`.

## Still open

With that fix, clients still abandoned some requests after 60 s at a load average of over 200. With three chaos seeds on 8 cores, so did some in four of nine seeds within four minutes.
Thread dumps and the request log showed no stuck holder: a GC or compaction made up to 550 round trips, its polls included, each of 20 to 80 ms.

| Change | Gain |
| --- | --- |
| `compact` builds its static packs under the lease that it has. | One wait instead of two |
| The waiters of one front end form a queue, and only the first polls. | No overtaking within a front end. Not timed alone. |
| GC reads all headers in one batch and the pool only before a rewrite, and stale static packs are read in parallel. | Table calls of those steps fell from 43 to 10 per request, and of the whole request from 98 to 74, in one run each of 88 and 46 requests under the chaos workload. |

With one seed on 8 cores and the first two changes, the slowest of 1,585 requests took 46 s. The seven slowest of each of those two seeds all overlapped faults, after which a lease can take 15 s to expire.
No old run had that load, so this does not measure a gain.

Front ends still overtake each other, and a saturated machine can still exceed 60 s. A queue in the table would need a new kind of cell. Letting one run answer all equal
requests that preceded it would remove the backlog itself.
