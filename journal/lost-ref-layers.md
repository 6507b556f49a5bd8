# Salvage deleted the refs that a fork had inherited

- **Found by:** a model's review of the journal.
- **Symptom:** After one lost ref layer, the parent got its 70 tags back from its ref log, and its fork had none.
- **Cause:** Salvage read only the repository's own log. It also dropped the intact layers below a lost one, without naming
  their refs, because the lost one may have removed a parent's hidden refs.
- **Fix:** `RefLayerRebuild` replays the logs of the possible parents between the start versions of two layers. It writes a
  result back only if it has the SHA-256 of the lost chunks. If none has, salvage prints the refs of the lower layers.
- **Second fix:** Clearing a log or deleting a repository publishes its updates, so `PublishedRefHistory` joins the feed's retained events with
  the logs, also for parents that have left the pool. Events have no versions. The search starts where the replayed refs equal the lower
  layers, and hashes each later state that has the layer's size.
- **Rejected:** Taking a sibling's refs whose objects the fork's bitmap has. That reveals the names of private refs, and brings
  deleted ones back. A second copy of each layer would be a new format, and can be lost with the first.
- **No fix for an import:** It clears the log and publishes no ref updates, so after a sweep the layer is the only record of its
  names. Two imports whose refs differ only in name then leave the same cells, apart from the layer's SHA-256. Restoring the names
  would invert that hash. `salvageKeepsRefsThatAreInNoLog` checks that no chunk, cell of the pool or event has them.
- **A mistake:** This argument was first made for any cleared log. But clearing the log of an ordinary repository publishes it, so
  the event feed has its updates for as long as it retains them, and unswept chunks can have them too.
- **Limit:** Salvage does not search unswept chunks. Its search also fails if the layer has changes of more than two ancestors, or if the
  parent's hidden prefixes have changed. That of the feed fails if a parent that has left had hidden refs or a restored ID, or if another
  push committed while the layer was written. No wider search was tried.
- **Cost:** For each pool with a layer that the logs cannot restore, salvage reads every member's log and the whole feed, which is up to 576 MiB.
- **Tests:** `SalvagerTest.restoresLayerThatAForkInherited` and the six after it.
