# A change of settings depended on the event feed

- **Found by:** a model's review of the journal.
- **Symptom:** While its shard had no quorum, a repository could not be made private. After a push of over 32 MiB of ref
  updates, a change of settings expired every cursor of the shard.
- **Cause:** Only the last change of settings was recorded, so each request first published all earlier changes at once.
- **Fix:** Every change has a cell of its own until the feed has published it. Only a request that finds 256 publishes them,
  which bounds the cells of a cluster whose feed nobody reads.
- **Open:** A deletion and the clearing of a ref log still publish first, since they erase the log, so they
  [need the shard](deletion-needs-event-shard.md).
  They [no longer erase unread events](deletion-erases-events.md).
- **Cost:** A reader makes one more read and write for each repository whose settings have changed. It needs cluster version 3.
- **Tests:** `EventFeedAvailabilityTest.settingsChangesNeedNoShardOfTheFeed` and
  `onlyUnpublishedSettingsChangesCountTowardTheLimit`.
