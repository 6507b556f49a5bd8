# A flipped bit made a storage node hang at its start

- **Found by:** chaos seed 61005, under `FLIP_BITS` during a partition.
- **Symptom:** The node never became ready, and logged no error. `RocksDB.open` did not return for a copy of its content store either.
- **Cause:** The flip changed the type of a manifest record from 1 to 5, which marks a record of a recycled file. RocksDB 11.8.1
  then loops forever, also in a write-ahead log. Its issue 13333 reports such a loop. No newer release was available.
- **Fix:** Before it opens a store, `RocksLogHeaders` replaces such a type with an undefined one. The record then fails its checksum,
  and the node rebuilds the store or catches up, as after any other flipped bit.
- **Rejected:** Treating the whole store as corrupt. Garbage at the end of a log after a power loss would then discard a store that has every
  synced write. A timeout cannot end a thread in native code.
- **Cost:** A start reads the manifest and the write-ahead logs once more. That was not timed.
- **Test:** `TruncatedStoreTest.detectsDamagedRecordType`. Without the fix, it hangs for both kinds of file.

The same seed also reported a violation of `REFS_LINEARIZABLE`. A rename with an unknown outcome had taken effect, as two later listings
and the event feed show. The checker learns that from the audit's clones, which the failed run never made.
