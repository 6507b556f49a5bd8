# A backup expired the cursor of the feed's consumer

- **Found by:** a model's review of [the fix for deletions](deletion-erases-events.md).
- **Symptom:** After a push of over 32 MiB of ref updates, `backup`, `export` or `verify` expired the cursor of a slower consumer.
  They also let a deletion erase events that only they had read, and made it wait for them in a cluster without a consumer.
- **Cause:** These commands read the feed to see renames and deletions. They counted as its foremost reader, and published
  events at their own pace.
- **Fix:** They send `Packtable-Passive-Reader: true`. Such a read records no position. It leaves a repository's ref updates
  unpublished if a full batch of them would put the foremost reader over 32 MiB behind.
- **Rejected:** A 503 for that read would stop backups for up to 7 days when a consumer is down. A query parameter is a 400 on a
  front end of 0.2.0.
- **Limit:** If a change of settings follows those ref updates, the read publishes all of them. The consumer then gets a 400
  for its cursor, whereas a delayed rename could silently omit a repository from the backup.
- **Cost:** One request header.
- **Tests:** `PassiveFeedReaderTest`, and `passiveReaderExpiresNoCursor` and `passiveReaderGetsRenameAfterLargePush` in
  `EventRetentionSlowSuite`.
