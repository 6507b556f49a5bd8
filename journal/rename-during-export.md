# An export retired a renamed repository

**Found by:** a model tester of the operator's tools, and a checker of recorded requests.

**Symptom:** The export exited with 0, and the only copy of a live repository was under `@retired`. Beside other changes,
exports failed with `FileAlreadyExistsException`, "not our ref" or "not found", or a copy had refs that its repository never
had.

**Cause:** The command listed once, and took a missing name for a deletion. It could retire a name only once per run. It
checked the ID before and after the ref listing, but the name can leave and return in between.

**Fix:** It lists like a backup, with the event feed, and lists again while a repository is unfinished. Copies move only
between these rounds. The ref listing names the ID, and that header now also excludes public repositories. A fetch that loses
a race is tried up to 20 times.

**Cost:** An export needs the feed's quorum. A token without `admin` on `*` gets neither the feed nor the ID header.

**Test:** `ExportTest.followsRepositoryThatTakesTheNameOfAnExportedOneDuringTheExport` and
`takesNoRefsOfPublicRepositoryThatBrieflyHasTheName`
