# The cell of a failed callback outlived a detach

- **Found by:** a model's review of the code.
- **Symptom:** The quarantine cell of a front end that had failed stayed until its pool was deleted.
- **Cause:** Only the next callback of the same member deleted it, and a detached repository has none in its former pool.
- **Fix:** A sweep that finds garbage in a pool also deletes such cells, if they are below the write floor and 10 minutes old. Either condition alone
  could end a running callback's token: the first with a short sweep interval, the second with a wrong clock.
- **Cost:** Two more ranges in one read of the sweep.
- **Test:** `QuarantineTest.sweepDeletesOnlyOldCellOfDetachedRepository`.
