# A node exited if its disk failed writes while it started

- **Found by:** a model's review of the code.
- **Symptom:** A running node waits for a failing disk and resumes by itself. One that started in that state exited, unless the disk was full.
- **Cause:** `StorageNode.start` took every other failure to open a store for an error in the set-up.
- **Fix:** It also waits after a read-only file system, an I/O error, an exceeded quota or a file size limit. A missing permission or
  another process's lock still ends it.
- **A tester** found that the first fix missed an empty `data_dir`, where the creation of a directory fails instead of RocksDB.
- **Not covered:** A `state_dir` that cannot be written at the start.
- **Cost:** None.
- **Tests:** `DiskFaultTest.nodeThatStartsWhileWritesFailResumesByItself`, and `RocksStoreTest`.
