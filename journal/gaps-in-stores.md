# A store with a gap counted as intact

**Found by** model testers of disk faults, who cut 32 bytes from one node's RocksDB `MANIFEST`.

**Symptoms.** With one peer stale and the other down, the node voted with a short Raft log and `main` moved backward in 4 of 10 repositories, or it joined a read quorum and an acknowledged commit was 404. A log with a gap in the middle made the node reopen its stores forever.

**Cause.** RocksDB takes a torn manifest record for an interrupted flush, drops that table file, and replays the newer write-ahead log. The newest sequence number survives, and `SequencedStore` compared only that with the watermark.

## Options

| Option | Result |
| --- | --- |
| A stricter `WALRecoveryMode` | Not tried. The write-ahead log is undamaged. |
| Check that Raft log indexes are contiguous | Not enough. A group's log can lose its end while another key has the newest write, and content has no indexes. |
| Keep a key per write | Not tried. It grows without bound. |
| Each write puts a marker and deletes the previous one | Kept, as `WriteChain`. A gap loses a delete, so two markers remain. |

Release 0.2.0 writes no markers. A new chain therefore begins with a start record in a table file of its own, which a truncated manifest loses before any earlier write. The first version flushed that record without a marker, and missed the loss of the first writes after it.

A store that 0.2.0 already opened with a gap cannot be recognized by its markers.

**Cost.** One put and one delete of an 11-byte key per write, a scan of those tombstones at each start, and one flush at the first start. 0.2.0 ignores the keys, so they need no cluster version.

**Tests.** `TruncatedStoreTest` and `LostTableFileTest`: 7 of their 12 cases fail without the check.

`RandomScheduleTest` had never lost older writes while keeping newer ones. It now does, with one peer stale and the others crashed. Without the check, 6 of seeds 1 to 40 fail: in two the metadata group never recovers, in two a quorum read misses an acknowledged write, and in two a replica ends without a cell.
