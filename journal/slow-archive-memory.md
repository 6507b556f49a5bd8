# Slow archive downloads took all query memory

- **Found by:** a model tester of clients and the API.
- **Symptom:** With a 160 MiB heap, 24 downloads at 32 KB/s made blames, diffs and commits of other repositories get 503.
- **Cause:** A slow client gave its slot to the next download, and its query memory did not count toward the limit on such
  clients.
- **First fix:** A request is set aside only if those requests then hold at most a quarter of that memory. It missed the downloads
  that hold slots or are queued, and what a zip file reserves after it was set aside.
- **Fix:** A download moves its reservation to a memory use of its own, `downloads`, before it queues. It first releases the working
  memory of the tree walk for its `ETag`.
- **Cost:** Fewer slow downloads of one repository run at once. Downloads and queries together can reserve a third of the heap instead of
  a sixth, within the same pool.
- **Tests:** `ArchiveApiTest.stalledArchivesLeaveMemoryForQueries`, `AdmissionControllerTest`.

## Open: archives can exclude each other

A zip file holds 0.6 KB an entry until its end. Slow ones can fill `downloads`, and other archives then fail.
`ArchiveApiTest.stalledArchiveLeavesMemoryForAnother` is expected to fail. None of these options was built:

| Option | Objection |
| --- | --- |
| Large archives leave headroom | It lowers the largest zip file that a front end serves. |
| Disconnect the slow download that holds the most | That is the one closest to its end, so none might finish. |
| Spool the zip directory to the scratch disk | It would remove the cause, but Commons Compress keeps every entry on the heap, so it needs another zip writer. |
