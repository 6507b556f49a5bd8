# After a recovery, front ends served different repositories under one name

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A recovery undid a detach or a deletion. One front end then accepted pushes into the revived record, which salvage
  later renamed, while another served the repository that the name was reserved for.
- **Cause:** A front end trusted its cached pointer if that record had the name. After a recovery, two records can have it.
- **Fix:** The cache is not used for a record with unconfirmed settings, which covers a revived one at once. Its key also has the
  epoch of the last recovery of a metadata tablet, which covers a lost reservation, and cluster version 2.
- **Limit:** A front end learns that epoch with the tablet map, which it refreshes every 2 s. Until then, and in requests that are
  already running, it can use a repository whose reservation was lost. Salvage gives that one a name.
- **Why that stays open:** Such a request reads only the repository's tablet, which the recovery did not change, and whose node can have an old
  map too. Only a read of the name's tablet shows the loss. That would add a second linearizable read to every request, and fail each one
  while that tablet has no quorum. Delaying creations after a recovery would rest on a clock.
- **Cost:** Each name is resolved again after a recovery, and for each request while its repository is unconfirmed.
- **Tests:** `SalvagerTest.cachedNameDoesNotOutliveALostReservation` and `cachedNameDoesNotOpenARevivedRepository`, and
  `frontendWithAnOldTabletMapDoesNotUseALostName`, which is expected to fail.
