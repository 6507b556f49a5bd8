# An SSH key could become unreadable

- **Found by:** a model tester that followed leads from the source.
- **Symptom:** After a PATCH that took a key past 256 KiB, it could not be deleted, and listings and backups failed.
- **Cause:** A PATCH combines two bodies, and the stored record was parsed with one body's limit.
- **Fix:** A stored record of any size is read. A write of over 256 KiB gets 413, because a restore could not send it.
- **Limit:** Shorten the grant of an existing oversized key before a backup, or the restore of that key gets 413.
- **Test:** `SshTransportTest.refusesOversizedKeyRecordButReadsAndDeletesExistingOne`.
