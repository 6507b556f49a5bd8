# Salvage gave the source and the copy of a detach one ID

- **Found by:** a model tester of [the retained source](lost-detach-target.md), which had introduced it.
- **Symptom:** After a recovery and salvage, up to three repositories had one `id`.
- **Cause:** The recovery had lost the reservation that points the ID to the copy, so the ID led to the source. While that was a pointer, the
  copy's salvage found no rival. Once the source was restored, its own salvage found only itself.
- **Fix:** Before salvage restores a source, it points the ID to the copy, as it does the name.
- **Cost:** One write for each retained source in a salvage.
- **Test:** `RetainedSourceTest.sourceAndCopyGetDistinctIdsAlthoughTheReservationIsLost`.
