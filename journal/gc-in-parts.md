# GC refused a segment of a larger front end

**Found by** a model's review of [the memory limits of a detach](detach-in-parts.md).

**Symptom.** A front end with 2 GiB refused to rewrite a segment of over 18 million objects, so deleted content stayed in it and in all
older segments of its pool.

**Cause.** A compaction spooled all of its input at once, and reserved heap for each object.

| Option | Decision |
| --- | --- |
| Publish several segments | No. They would share one range of ranks, which the manifest does not allow. |
| Spool the input in parts, and append each to one segment | Built. The format is unchanged. |

**Fix.** `Compactor.writeInParts` takes consecutive entries, and treats bases in other parts like those in other
segments. It applies no base hint and makes no delta search, since either could close a cycle with another part. A dead base that
several parts need is written once.

**Cost.** Such a segment's local indexes are read twice, and its tip tree loses its own layout until a larger front end compacts it.
A rewrite is still refused if it must keep dead blobs as bases, and those do not fit the rest of the memory. An automatic one counts all dead blobs.

**A second refusal.** A model's review noted that a base outside the part takes 160 bytes, and an object only 12. So parts of 45% of the limit were
refused if a tenth of their objects had such a base, and so was a segment whose objects alone fit. Those bases now count toward the decision to split,
and a part is small enough for each object to have one. For a large heap, that makes about six times as many parts. Their cost was not measured.

**Tests.** `LargeSegmentTest.gcAcceptsSegmentOfLargerFrontend`, `gcAcceptsSegmentWithManyExternalBases`, `gcReservesMemoryForEachObject` and
`DeadDeltaBaseTest.rewriteInPartsStoresASharedDeadBaseOnce`. The
simulation has no segment of that size. With a temporary change that split every rewrite of one segment into about three parts, 200 of its
seeds passed.
