# A token opened the next repository of its name

- **Found by:** a model tester of access control.
- **Symptom:** After `a/old` was renamed, its token read a new private repository of that name.
- **Cause:** A name pattern matched whichever repository had the name.
- **Fix:** `NameHistory` marks each rename or deletion as pending before its commit, and records the time after it. After a
  crash, the next repository of that name records it. An exact name does not match for a token with an older `iat`, unless
  that token gave the new repository its name.
- **Failed attempt:** Recording the time only before the commit. A model tester opened the next repository with a token from
  in between, in 16 of 16 rounds.
- **Rejected:** `id:` patterns alone leave existing tokens open. Comparing `iat` with the repository's creation would refuse
  a token that is issued first and then creates and pushes.
- **A mistake:** A model tester paused a deletion until its name had been reused. It then recorded a later release, which revoked
  the next repository's tokens. The release now checks the name between its read and its conditional write.
- **Later fixes:** [A name that is taken back](name-taken-back.md), and [a lost history](lost-name-history.md).
- **SSH keys:** A key stores when its `repositories` were set. One without that time predates cluster version 3, and so every
  recorded rename and deletion.
- **Limit:** No fix is possible for a token without `iat`. A forge can sign the same bytes before and after the name is reused,
  so refusing the old token also refuses the new one, which 0.2.0 documents as valid. Binding a token to the repository of its
  first use would refuse that new token too, and would miss an old one that was never used. Backups do not hold the history. A front
  end whose clock is ahead records a future time, and no token for that exact name opens the next repository until then.
  Lowering that time on a later read would let any slow clock reopen the name to old tokens.
- **Cost:** A creation makes one more read. A rename or deletion makes two more writes with their reads, and leaves one cell
  for each name. A token for an exact name needs one more read after each change of the repository. It needs cluster version
  3.
- **Tests:** `NameReuseTest`. `RefApiTest` read a re-created repository with an old token, and now issues a new one.
  `oldTokenWithoutIssueTimeDoesNotOpenNextRepository` and `newTokenOpensNextRepositoryAfterDeletionWithFutureClock` are expected to fail.
