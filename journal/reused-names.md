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
- **Limit:** A token without `iat` has no time to compare, and nor has an SSH key. Backups do not hold the history.
- **Cost:** A creation makes one more read. A rename or deletion makes two more writes with their reads, and leaves one cell
  for each name. A token for an exact name needs one more read after each change of the repository. It needs cluster version
  3.
- **Tests:** `NameReuseTest`. `RefApiTest` read a re-created repository with an old token, and now issues a new one.
