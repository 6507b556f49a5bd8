# GC of a delta base kept it, or multiplied the storage

**Found by** a model's review of the code (the kept secret), and a model tester (3 MB became 180 MB).

**Cause.** A compaction had two choices for a delta whose base was dead: store it whole, or keep the base. With the base in the
same segment and many deltas, it kept the base, even during GC on request. With the base in an older segment, it always stored
each delta whole.

**Fix.** `DeltaRebaser` adds a third choice: the deltas whose chains have the same root become deltas against each other. It sorts
them by the lowest offset that they copy, and compares each with its predecessor and the last 4 whole ones. If the result still
exceeds the expansion budget, the compaction starts again and keeps dead bases:

| Compaction | Keeps |
| --- | --- |
| Automatic, or `compact` on request | Any dead blob that a delta needs, in its own segment or another |
| GC on request | Only a blob that a live object contains whole, which therefore holds nothing that was deleted |

A dead base in another segment is safe to keep only if an input already lists it. Every manifest since that input was published
then names the base, so no concurrent compaction drops it.

**A failed attempt.** The first version searched only if the whole objects exceeded the expansion budget, which is about 7 times
the input. The test still stored 6.0 MB for a base of 300 KB. Its push had already stored some deltas whole, and those raised the
budget. The search now starts when the segment would double.

**What remains.** A Git delta has one base. Files that are different selections of the dead file's blocks have no small encoding
against each other, so GC on request stores them whole: erasure comes first. They never take more than their uncompressed size,
which `max_size_bytes` counts. A copy of the base with its unused bytes zeroed would avoid that. It was not built, because it needs
an object ID and number that no push created, and caches and repairs take a number's content to be immutable. It would also weaken
the erasure: if live files together copy all of a deleted file, that copy is the deleted file.

No choice among live bases helps in general. Of n files that each copy k of N blocks at random, two share about k²/N blocks. With one
base each, they take about n k (1 - k/N) blocks, where the dead base took N.

**Cost.** Up to 5 delta computations for each such delta, on one thread. A compaction that keeps dead bases reads its input twice.
The format is unchanged.

**Test.** `DeadDeltaBaseTest`.
