# A requested GC kept the objects of a push that had failed

- **Found by:** two seeds of the store's simulation.
- **Symptom:** For 30 s after a front end failed during a pre-receive callback, a requested GC succeeded without erasing what that push needed.
- **Cause:** GC [keeps what a quarantine needs](object-token-after-detach.md), and could not tell an abandoned cell from that of a running callback.
- **Fix:** If a quarantine holds objects that would otherwise die, a requested GC [asks its front end](object-token-expiry.md#the-second-fix). It keeps them
  only after a confirmation, and otherwise waits until the cell is deleted or 30 s old. So a paused front end keeps its objects as long as before.
- **Failed attempt:** The automatic GC waited too. It promises no erasure and sets the garbage flag again, so that only blocked a background thread.
- **Cost:** Such a GC takes up to 30 s longer. Before cluster version 3, no front end confirms, so it also waits for a running callback that needs
  garbage. If that callback itself waits for the GC, it times out.
- **Tests:** `QuarantineTest.gcRemovesObjectsOfAPushThatFailedInItsCallback`. The simulation's last GC no longer waits for such cells to expire.
