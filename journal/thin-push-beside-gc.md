# A thin push during a requested GC kept a dead delta base

- **Found by:** a model's review of the code.
- **Symptom:** A push that started while a ref reached its delta base committed between the start of a requested GC and its end. The GC
  reported the base as removed, but it stayed stored.
- **Cause:** GC rewrote only the segments that were older than its lease. The push's newer segment listed the base, so no rewrite could drop it.
- **Fix:** GC on request checks every segment after it has declared the garbage dead. A later push stores such a delta whole.
- **Cost:** One metadata read for each segment that was pushed during the GC, and the rewrite of those with a dead base. It was not timed.
- **Test:** `ThinPushBesideGcTest`, which failed at the fifth step of the GC.
