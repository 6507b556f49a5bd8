# A tablet recovery exposed hidden refs

- **Found by:** a model's review of the journal.
- **Symptom:** `recover-tablet` undid a change of the hidden or protected prefixes. Readers then saw those refs, and writers could
  update them.
- **Cause:** Only visibility and force pushes failed closed.
- **Fix:** A record that predates a lossy recovery is decoded with `has_unconfirmed_settings`, which every writer stores. Every ref
  then counts as hidden. A fork, and a ref read by anyone but an admin, gets 503 until an admin sends `confirm_settings`.
- **Rejected:** Adding the hidden prefix `refs/` needs no new field, but answers with an empty repository, so a mirror that prunes
  would delete its refs. Letting any `PATCH` confirm would let a forge's unrelated update expose the refs again.
- **Cost:** The tablet's repositories serve only their admins until each is confirmed. The record and the API have new fields. It
  needs cluster version 3. A backup does not hold the mark, so confirm before a restore.
- **Tests:** `UnconfirmedSettingsTest` and `SalvagerTest.recoveryKeepsRefsHidden`. `SshTransportTest.recoveryDisablesKeyUntilItIsUpdated`
  now confirms its repository, and `recoveryRestrictsSettingsUntilTheyAreUpdated` expects the mark.
