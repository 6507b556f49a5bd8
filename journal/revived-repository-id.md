# Salvage gave two repositories one ID

- **Found by:** a model tester of recovery.
- **Symptom:** A repository was deleted and its ID restored. A recovery undid the deletion, and salvage gave the old one a name. Both
  then shared `id:` grants, LFS objects and events. A lost detach had the same effect, after which `export`, `backup create`
  and `verify` omitted one of the two and exited with 0.
- **Cause:** `Salvager` did not consult `IdRegistry`.
- **Fix:** Salvage looks up each member's ID, and registers it again if its reservation was lost. Of two repositories with one ID,
  the one that was created first gets a new ID, or after a detach the one that lost the name.
  It appears in the feed as a creation.
- **Rejected:** Deleting the revived one could discard the only copy of its refs. Trusting the registry gives the ID to the wrong
  one if the recovery has reset that too. Checking only nameless repositories misses one whose name was reset with it.
- **A mistake:** The source of a lost detach always got the new ID. A model tester found that the name led to it in 4 of 30 cases.
- **Limit:** If the name was reset too, both have the ID from the recovery until the salvage.
- **Cost:** Salvage makes three more reads for each repository.
- **Tests:** `SalvagerTest.salvageRevivesNoRepositoryWhoseIdWasRestored` and `sourceOfALostDetachGetsANewId`.
