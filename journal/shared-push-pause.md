# One writer's commit ended the push pause of others

- **Found by:** a model's review of the code.
- **Symptom:** Of two forks, detaches or other writes that had paused a repository's pushes, the first to commit ended the pause. The other then
  conflicted again, so frequent forks could starve a slower write. The early end was reproduced, and the starvation was not tried.
- **Cause:** A repository had one pause cell, which every such commit deleted.
- **Fix:** Each writer has its own cell, in the key range that pushes already read. A pause deletes the repository's cells that are over 10 minutes old.
- **Cost:** The cell of a failed front end is read with its repository until a later pause. Concurrent repairs still share the pool's one cell.
- **Tests:** `PushPauseTest.commitEndsOnlyItsOwnPause` and `pauseDeletesExpiredCellOfFailedWriter`.
