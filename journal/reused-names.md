# A token opened the next repository of its name

- **Found by:** a model tester of access control.
- **Symptom:** After `a/old` was renamed, its token read a new private repository of that name.
- **Cause:** A name pattern matched whichever repository had the name.
- **Fix:** `NameHistory` records the time before each rename or deletion, and an exact name does not match for a token with
  an older `iat`. The token that gives the new repository its name is exempt.
- **Rejected:** `id:` patterns alone leave existing tokens open. Comparing `iat` with the repository's creation would refuse
  a token that is issued first and then creates and pushes.
- **Limit:** A token without `iat` has no time to compare, and nor has an SSH key. Backups do not hold the history.
- **Cost:** A rename or deletion makes one more read and write, and leaves one cell for each name. A token for an exact name
  needs one more read after each change of the repository. It needs cluster version 3.
- **Test:** `NameReuseTest`.
