# An ID from before cluster version 3 could be used twice

- **Found by:** a model's review of the fix for [duplicate IDs](duplicate-repository-id.md).
- **Symptom:** A creation succeeded with the `id` of a repository that was last detached or restored before the finalization.
- **Cause:** That repository had no reservation in `IdRegistry`.
- **Fix:** The first creation with an `id` lists all repositories and registers those. It stores its position after each page, so a
  request that fails is continued by the next. A rename could move a repository behind that position, so it registers it first.
- **Limit:** A front end can take a few seconds to learn of the finalization. What it restores or detaches in that time is missed
  if the listing has already passed it, until a rename or salvage registers it.
- **Cost:** That first creation needs every metadata tablet, and later ones make one more read. The rename of a restored or detached
  repository makes two more reads. One new cell.
- **Tests:** `RepositoryIdentityTest.creationRefusesIdThatWasDetachedBeforeVersion3` and `renameDuringTheBackfillHidesNoId`.
