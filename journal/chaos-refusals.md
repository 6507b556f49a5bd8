# The chaos checker accepted refusals without a cause

- **Found by:** a model's review of the checker.
- **Symptom:** It accepted every refusal that named a rename, a deletion or the grace period, every 503 outside eight faults, and any
  entry in the ref log of a renamed repository.
- **Fix:** `RefusalChecker` looks for the named cause in the history. Requests must also succeed under four more faults of one replica,
  during the recovery from such faults, and between faults. A log is compared with the updates under all of its repository's names.
- **Tests:** `RefusalCheckerTest`, and `HistoryCheckerTest.logOfRenamedRepositoryHasOnlyItsUpdates`.

**A failed run.** The first version wrote a derived field into the history, so the audit of seeds 41021 to 41027 could not read it and
cloned nothing. The model learns the result of a rename or fork with an unknown outcome from those clones. Six seeds then had
violations of backups or listings. One was traced to such a rename, and the others were not traced. Seeds 41031 to 41034 passed
with the audit repaired, and so did 41021 to 41027, ten clusters at a time.

**What it found.** In four of the seven seeds, the client abandoned a GC or compaction after 60 s. The load average was 400 on 32 cores.
The front end's log of one seed shows such calls still running after over 100 s. Thread dumps of a later run showed requests in `Lease.acquire`, which
[had no deadline](lease-wait.md). The checker [accepts that timeout](chaos-abandoned-maintenance.md) only beside other maintenance of the same pool.

**Still accepted.** A refusal that describes the `source` of a write, which the history does not record, and "outlasted the grace period"
for any request of over 5 s.
