# Archives ignored `working-tree-encoding=latin-1`

- **Found by:** a model tester of clients, which compared archives with git's.
- **Symptom:** Such a file was exported as UTF-8.
- **Cause:** Java does not know that name, and only commits used the table of git's aliases.
- **Fix:** Archives use it too.
- **Cost:** None.
- **Test:** `ArchiveApiTest.appliesEncodingThatJavaNamesDifferently`.
