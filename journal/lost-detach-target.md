# A recovery lost a detached repository with all its history

- **Found by:** a model tester of the operator's tools, in 4 of 20 detaches during the lost interval.
- **Symptom:** The repository was gone, and salvage printed nothing. In a later run of 10 detaches, 4 repositories were gone, and 2
  lost their branch with the new pool's chunks.
- **Cause:** A detach replaced history that three replicas held with a copy that only two held. The old pool's tablet kept the move,
  which deleted the member's cells, and the new pool's tablets lost the copy.
- **Fix:** From cluster version 3, the move keeps the member's record, refs and ref log under its pointer, and GC marks from it.
  `RetainedSources` discards that once every replica of the new pool's metadata and chunks has the copy, or the copy was deleted. The detach
  checks this at its end, and each sweep again. After a recovery of either, only salvage decides. It makes the source a repository again
  if the copy is absent, is unfinished, has lost a chunk, or lacks a ref or ref target of the source.
- **Earlier partial fix:** Salvage prints each reserved name that leads to no repository. For each pool that has chunks but no metadata,
  `LostPoolPack` tries every chunk as a segment header, and saves the entries of the readable data chunks as a pack. That misses a header
  of several chunks. The names were first printed before the salvage, so 4 of 11 were of repositories that it then restored.
- **Rejected:** Retaining the source for a fixed time delays every erasure, and a replica can be down for longer. Refusing a detach while a
  replica is down fails a request that works today. Describing the new pool in one of its chunks does not help when its chunks are lost too.
- **Open:** GC on request promises to remove every object that no member reaches, so it discards a retained source unless a recovery has
  already happened. The copy is then the only record of the history, and no fix can both erase the source and restore it. Release 0.2.0
  would collect a retained source's objects, so nothing is retained before cluster version 3. A repository without objects is not retained.
- **Result:** In one run of the tester's script on 4 storage nodes, all 10 detached repositories kept their branch, 2 of them through the
  retained source. One copy lost records of its ref log, which salvage reported but did not take from the source.
- **Cost:** A detach has every replica check the new chunks, and asks three nodes for their reports. While a replica is behind, the old pool
  keeps the objects, and then until the next sweep. `RepositoryRecord` has one more field. Salvage can restore a source that is not needed,
  if a ref was deleted or rewritten in the copy, or the copy was deleted, between the last sweep or detach and the recovery.
- **Tests:** `RetainedSourceTest`, in which `salvageKeepsRepositoryWhoseOldPoolWasCollected` is expected to fail, and
  `SalvagerTest.savesObjectsOfALostPool` and `listsNameWhosePoolIsLost`.
