# Slow archive downloads took all query memory

- **Found by:** a model tester of clients and the API.
- **Symptom:** With a 160 MiB heap, 24 downloads at 32 KB/s made blames, diffs and commits of other repositories get 503.
- **Cause:** A slow client gave its slot to the next download, and its query memory did not count toward the limit on such
  clients.
- **Fix:** A request is set aside only if those requests then hold at most a quarter of the query memory. Further downloads
  wait in their queue.
- **Limit:** The downloads that hold slots are not counted, and nor is what a zip file reserves after it was set aside. A few
  archives that are large for the heap can still take that memory.
- **Cost:** Fewer slow downloads of one repository run at once.
- **Test:** `AdmissionControllerTest`.
