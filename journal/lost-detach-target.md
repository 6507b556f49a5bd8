# A recovery lost a detached repository with all its history

- **Found by:** a model tester of the operator's tools, in 4 of 20 detaches during the lost interval.
- **Symptom:** The repository was gone, and salvage printed nothing. In a later run of 10 detaches, 4 repositories were gone, and 2
  lost their branch with the new pool's chunks.
- **Cause:** The old pool's tablet kept the move, which deletes the member's cells. The new pool's tablet lost every cell of that
  pool. Salvage skips a pool without members, and the sweep then deletes its chunks.
- **Open:** No fix has been tried. Salvage now prints each reserved name that leads to no repository. A fix could rebuild the pool
  from its chunks, but no chunk has the settings, the overlay refs or the list of live segments. Or the old pool could keep the
  member's cells and objects for some time, which delays the erasure that a detach with GC is for.
- **A mistake:** The names were first printed before the salvage, so 4 of 11 were of repositories that it then restored.
- **Cost:** A salvage of all pools lists the names once more.
- **Tests:** `SalvagerTest.listsNameWhosePoolIsLost`, and `salvageKeepsRepositoryWhoseNewPoolIsLost`, which is expected to fail.
