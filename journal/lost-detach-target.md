# A recovery lost a detached repository with all its history

- **Found by:** a model tester of the operator's tools, in 4 of 20 detaches during the lost interval.
- **Symptom:** The repository was gone, and salvage printed nothing. In a later run of 10 detaches, 4 repositories were gone, and 2
  lost their branch with the new pool's chunks.
- **Cause:** The old pool's tablet kept the move, which deletes the member's cells. The new pool's tablet lost every cell of that
  pool. Salvage skips a pool without members, and the sweep then deletes its chunks.
- **Partial fix:** Salvage prints each reserved name that leads to no repository. For each pool that has chunks but no metadata,
  `LostPoolPack` tries every chunk as a segment header, and saves the entries of the readable data chunks as a pack.
- **Open:** The repository is not restored, since no chunk has its settings or overlay refs. A header of several chunks is not
  found, and a pool that was reset to the middle of its detach is not saved. The old pool could keep the member's cells and objects
  for some time, which delays the erasure that a detach with GC is for. That was not tried.
- **A mistake:** The names were first printed before the salvage, so 4 of 11 were of repositories that it then restored.
- **Cost:** A salvage of all pools lists the names and the chunk keys once more, and also saves deleted pools that are not swept yet.
- **Tests:** `SalvagerTest.savesObjectsOfALostPool`, `listsNameWhosePoolIsLost`, and `salvageKeepsRepositoryWhoseNewPoolIsLost`, which is expected to fail.
