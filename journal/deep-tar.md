# A tar of deeply nested directories took cubic time

- **Found by:** a model's review of the limits.
- **Symptom:** A tar of 2,047 nested directories took 27 s.
- **Cause:** Commons Compress fits a name into a header's 100 bytes by encoding it again without its last character, until it fits.
  `ArchiveWriter` also compared each path with all of its unwritten ancestors.
- **Fix:** `LongNameTarEntry` truncates the names first, which gives the same header. The ancestors are a stack.
- **Cost:** None.
- **Tests:** `LongNameTarEntryTest` counts the encoded bytes. `ArchiveApiTest.keepsLongPathsAndLinkTargets` compares with git.
