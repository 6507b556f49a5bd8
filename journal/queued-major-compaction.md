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

With the fix, seed 61002 passed on a less busy machine. In a run of 20 new seeds at a load average of over 200, a client of seed 63011 abandoned
one GC with a compaction after 60 s. That wait was not traced.
