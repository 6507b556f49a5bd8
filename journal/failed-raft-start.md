# A failed start replaced stored replicas

**Found by** a model that read the start of a node, while fixing [gaps in stores](gaps-in-stores.md).

**Symptom.** A log with a missing entry, or a malformed record, made the node reopen its stores forever. After any failure to load, even a read error, the node also created an empty replica over each one that it had not loaded.

**Cause.** Only RocksDB's own errors led to a rebuild, and `Node.reconcile` went on after `RaftHost.start` had thrown.

**Fix.** Loading checks that each log is contiguous. Corruption marks the store as having lost writes, and the node reconciles nothing after a failed start. It costs nothing.

**Tests.** `StoredReplicaTest.logWithGapIsCorrupt` and `LostTableFileTest.nodeWithMissingLogEntryRebuildsItsRaftStore`.
