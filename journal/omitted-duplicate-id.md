# Backup, export and `verify` omitted a repository whose ID another one had

**Found by:** a model tester of the operator's tools.

**Symptom:** Two repositories had one ID, after a [recovery](revived-repository-id.md). Release 0.2.0 also let an admin create such
a pair. The three commands exited with 0 without one of them.

**Cause:** They keep a listing by ID, to follow renames.

**Fix:** If a listing has an ID twice and both names still lead to it, `backup create` and `export` fail and name both. `verify`
checks the others, and reports that one as not verified.

**Cost:** Three more requests for a repository that is renamed during a listing. A cluster with such a pair takes no backup until
one of them is replaced.

**Test:** `BackupGuardTest.noCommandSilentlyOmitsOneOfTwoRepositoriesWithOneId`
