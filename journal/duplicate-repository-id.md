# Two repositories could have one ID

- **Found by:** a model's review of the journal.
- **Symptom:** A creation with the `id` of an existing repository succeeded, so both shared events, LFS objects and grants.
- **Cause:** Nothing led from an ID to its repository.
- **Fix:** An ID is the address of its repository until a restore or detach. Those now store a reservation in `IdRegistry`. A
  creation follows it, fences it in its pool, checks again and replaces it.
- **Rejected:** Listing all repositories for each creation makes a cluster restore quadratic, and misses a concurrent one.
- **Later fixes:** [IDs from before cluster version 3](unregistered-ids.md), and [revived repositories](revived-repository-id.md).
- **Cost:** A creation with an `id` makes two more reads and a write, and needs the tablet of the ID's former pool. A detach
  makes one more write. Each leaves one cell for its ID.
- **Tests:** `RepositoryIdentityTest.idThatIsInUseIsRefused` and `onlyOneOfTwoConcurrentRestoresGetsTheId`.
