# A deletion needs the repository's shard of the event feed

- **Found by:** a model's review of the journal, with [the same bug for settings](settings-and-event-shard.md).
- **Symptom:** While the shard has no quorum, deleting the repository or clearing its ref log is a 503 with no effect.
- **Cause:** Unpublished events exist only as the repository's record and ref log, which the request erases. It therefore publishes
  them first, and only the shard knows how much has been published. The `delete` event itself needs no shard, since its mark
  commits with the deletion.
- **Open.** These designs were considered, and none was built:

  | Design | Why not |
  | --- | --- |
  | Delete without publishing | Loses the unread events of acknowledged pushes, and the `create` of a new repository. |
  | Skip the shard if the outbox has no mark of the repository | A change from before cluster version 3 has its mark in the shard, so its event would be lost. It also fails for every repository that has changed since the shard was last read. |
  | Copy the unpublished events into the deletion's mark | Without the shard that is the whole ref log, which need not fit one write. A mark stays on the heap of storage nodes until a reader comes. |
  | Keep the deleted repository's record and ref log until they are published | Loses nothing, but needs a new stored state that GC, the sweep, detach, salvage and the restore of an ID all honor. In a cluster without a reader, maintenance would have to publish before it could erase the repository. |

  The last design is a possible fix. Until then, the repository can be renamed and made private, which needs no shard.
- **Test:** `KnownRequestIssuesTest.deletionNeedsNoEventShard` is expected to fail.
