# The objects that a query had looked up were outside the memory budget

**Found by** a model's review of the code. No run has shown it to exhaust a heap.

**Cause.** `StoreObjectReader` kept up to 75,000 lookup results for each request, and reserved nothing for them.

**Fix.** It reserves an estimated 200 bytes for each before the lookup. It keeps only 4,000 more than its largest batch, so that an
archive of many files reserves little.

**Cost.** A query that returns to an object after thousands of others looks it up again, mostly in the shared cache. A diff of 10,000
changed files reserves up to 4 MB more.

**Test.** `StoreObjectReaderTest`.
