# A detach or a GC ended the `object_token` of a running callback

- **Found by:** a model tester of the store (the detach), and a model's checker of recorded requests (the GC).
- **Symptom:** After a detach, the token's reads got 404, and the write committed in the new pool with the callback's verdict.
  After a branch deletion and a GC they got 503, which the docs had come to excuse.
- **Cause:** The quarantine is stored in the pool of the push's snapshot and refers to its object numbers. A detach deleted its cell,
  the token was looked up only in the current pool, and GC did not know of quarantines.

## Fix

- The token names the quarantine's pool and member, and the repository's `created_as`, which binds it to that repository. A detach
  keeps the cell. A pool without members is not deleted while it has an open quarantine.
- GC's second mark includes what open quarantines borrow, their delta bases, and all that those reach. The cell's write is conditional
  on the epoch and records a rescue, like a commit. Both set the garbage flag again, since the push may be rejected.
- A delta whose base is dead already is copied whole.
- If the repository has moved, or GC has removed a needed object, before the cell is written, the push makes another attempt. The
  callback has not been called by then.
- Front ends of 0.2.0 refuse the longer ID, so it is issued from cluster version 3. Before that, the push reads the repository after the
  callback, and gets 503 if it has moved.

## Rejected

| Option | Why not |
| --- | --- |
| A detach waits for quarantines | A callback can take 10 s and a push pause lasts 5 s, so constant pushes would starve it. |
| Only refuse the write | Safe, but valid pushes and reads would fail. |
| Keep all that the repository reached at the push's start | A requested GC would keep a deleted secret that no push needs. |

## Cost

- One more metadata read for each read with the token and for each GC that finds garbage. Before version 3, one more for each callback.
  None was timed.
- After a front end fails during a callback, an automatic GC keeps that push's objects for up to 30 s, and a requested one
  [waits](gc-after-failed-callback.md).
- A front end whose clock is wrong by 30 s does not keep the objects, and the token's reads then get 503.

The token does not follow a rename. The write then gets 503. It used to commit if the repository had its name back when the callback
answered, so a request now also compares the time at which the repository took its name (version 3).

**Tests:** `QuarantineTest`, `PreReceiveTest.objectTokenSurvivesDetach`, `writeIsRefusedIfARenameAndBackHidTheObjectsFromTheCallback` and
`tokenReadsBranchThatIsDeletedAndCollectedDuringCallback`.

## The simulation

Four of about 2,800 seeds failed after the fix, and one check stays changed.

- Seeds 760 and 2305 had the 503 after a detach before version 3. It is now accepted only for a push that had the short ID and whose pool changed.
- In seeds 1838 and 2772, the last GC kept the objects of a quarantine that a failed push had left. That was [a bug](gc-after-failed-callback.md), and the check is unchanged again.
