# The attribute pattern `/**` matched only the top level

- **Found by:** a model tester of clients, which compared archives with git's.
- **Symptom:** An archive had files that `/** export-ignore` omits, and a file under `/** binary` was merged by line.
- **Cause:** `GlobPattern` removed the leading slash, and the remaining `**` then counted as `*`.
- **Fix:** A pattern that is only `**` after that matches every path.
- **Cost:** None.
- **Test:** `ArchiveApiTest.anchoredDoubleStarMatchesAtEveryDepth`.
