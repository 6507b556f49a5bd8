# A comment in `.gitattributes` removed files from an archive

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** `*.c text # do not export-ignore these` omitted the files.
- **Cause:** git ignores a line with an invalid attribute name, and JGit's parser does not.
- **Fix:** `AttributeStack` follows git's syntax. That also corrected `-name=value`, and a lone carriage return.
- **Cost:** None.
- **Test:** `ArchiveApiTest.ignoresLinesWithInvalidAttributeNames`.
