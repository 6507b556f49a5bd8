# An abandoned transfer deleted a follower's own snapshot

**Found by** a model that read MicroRaft, and reproduced by sending the messages to one replica.

**Symptom.** A follower receives part of a snapshot, gets the log from the next leader, and takes its own snapshot at the same index. Its store then has no complete snapshot, although its log has been cut.

**Cause.** Both snapshots use the same keys. Leftover chunks made the count wrong, and MicroRaft deletes the chunks of the abandoned transfer only when the next transfer starts.

**Fix.** A local snapshot first drops the chunks at its index, and `deleteSnapshotChunks` skips that index. It costs nothing.

**Test.** `AbandonedSnapshotTest`.
