# `import --update` deleted the branches of an unreadable directory

**Found by:** a model tester of the operator's tools, by reading.

**Symptom:** The importing user could not read `refs/heads/team` in the source. The update exited with 0, and deleted those branches.

**Cause:** Git lists a directory that it cannot open as empty, with no error.

**Fix:** `BareRepositoryReader` walks `refs/`, and fails the repository on any error but a file that has just been deleted.

**Cost:** One walk of the loose refs per source.

**Test:** `ImportTest.unreadableRefDirectoryDeletesNoBranch`
