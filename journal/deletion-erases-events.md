# A deletion after a large push erased unread events

- **Found by:** a model's review of the journal.
- **Symptom:** After a push of over 32 MiB of ref updates, deleting that repository expired every cursor of its shard. So did the
  clearing of its ref log, and a 257th unpublished change of settings.
- **Cause:** These requests publish the repository's events first, and did so faster than anyone could read them.
- **Fix:** Readers record the foremost position in the shard. Such a request appends a full batch only if that leaves the position
  within the retention, and otherwise gets 503. The check is conditional on the shard's head. A last batch of under 512 KiB is
  not checked, so an ordinary deletion is never refused.
- **Rejected, without code:** Retaining the extra events in the shard lets requests fill the heap of storage nodes, which hold
  metadata in memory. Keeping a deleted repository's log until a reader comes keeps it for good in a cluster that reads no events.
- **Limit:** A reader that has been away for 7 days is not waited for, and neither is one that is behind another.
- **Cost:** The request fails until the feed has been read, or for 7 days after its last read. A reading front end makes one read and
  write in a shard for each MiB or hour. One new cell, from cluster version 3.
- **Tests:** `EventShardTest.pacedAppendErasesNothingThatTheForemostReaderNeeds` and
  `EventRetentionSlowSuite.deletionAfterLargePushExpiresNoCursor`. The latter expected the first deletion to succeed. It now expects
  a refusal, and then every update and the deletion from the old cursor.
