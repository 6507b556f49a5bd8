# A recovery lost a detached repository with all its history

- **Found by:** a model tester of the operator's tools, in 4 of 20 detaches during the lost interval.
- **Symptom:** The repository was gone, and salvage printed nothing.
- **Cause:** The old pool's tablet kept the move, which deletes the member's cells. The new pool's tablet lost every cell of that
  pool. Salvage skips a pool without members, and the sweep then deletes its chunks.
- **Open:** No fix has been tried. Salvage now prints each reserved name that leads to no repository. A fix could rebuild the pool
  from its chunks, but no chunk has the settings, the overlay refs or the list of live segments. Or the old pool could keep the
  member's cells and objects for some time, which delays the erasure that a detach with GC is for.
- **Cost:** A salvage of all pools lists the names once more.
- **Tests:** `SalvagerTest.listsNameWhosePoolIsLost`, and `salvageKeepsRepositoryWhoseNewPoolIsLost`, which is expected to fail.
