# Publishing a large push's events exhausted the heap

**Found by** a model tester of the store. After one push of 120,000 refs, 24 concurrent reads of the feed, or 24 changes of
settings, ended a front end with a heap of 512 MiB.

**Cause.** Each publisher parsed the whole ref log record, of 20 MB, without a reservation.

**Fix.** For a record of over 512 KiB, `EventBatch` reserves four times its size from the `ingest` memory, and waits up to 10 s
for that. A reader then leaves those events for a later page, and a writer gets 503.

**Cost.** Such a record is published late while a large push or compaction holds that memory. Each batch still reads it again.

**Test.** `EventMemoryTest`.
