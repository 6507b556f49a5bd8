# Repositories with millions of refs

## Problem

A merge held four times its output on the heap, so a front end with 4 GiB allowed 77 MB of refs, and 2 million take 130 MB. A cold
lookup bisected each large layer chunk by chunk, after opening the layers one by one. An advertisement parsed each ref into
five objects, at 600 ms of CPU per million.

## Changes

Cluster figures are from the runs in [reference counts](reference-counts.md). The others are from in-memory tables, with the first compiler
tier only, and three layers of 1,000,000, 250,000 and 62,500 rows.

| Change | Before | After |
| --- | --- | --- |
| Open all layers in one batch | One round trip per layer | One for 6 layers |
| An index per large layer: a cold lookup of one prefix | 28 reads, 7.8 MB | 2 reads, 1.6 MB |
| Merge as a stream, with the row table in scratch space; `verify` checks 250,000 targets at a time | A sixteenth of the heap | A quarter. A heap of 1.2 GiB took 2 million refs and served them. `verify` was not run at that size. |
| Scan rows in place: all rows, warm | 358 to 546 ms as objects | 129 to 200 ms |
| Encode advertisements from those rows: front-end CPU of a push with a million refs, sending included | 602 ms in 0.3.0, 514 with the new merge alone | 197 ms |

The index is a separate value under the layer's write ID. Inside the layer, it would have given salvage two encodings to try when it
rebuilds a layer by its digest.

A merge of all three layers took 1.0 to 1.2 s, during which the overlay would grow by every push. So a merge of the overlay stops at layers of 8,192
rows, and its writer merges those afterwards. This was not measured by itself.

**Encoded blocks of layers are cached.** In the profile at 2 million refs, encoding had 35% of the samples, reading rows 33%, and writing the response 15%. A cache of whole layers
would not fit: a million refs encode to 68 MB, and a front end with 4 GiB has 38 MB for them. So the unit is 64 rows of a stored layer, wherever no other layer has a name among them.
With 200,000 branches and a push before each listing, a listing took 27 ms of CPU instead of 40, in one run with a profiler on the new side. Sending the same 14 MB from the cache of whole listings takes 16 ms.
A caller from whom refs are hidden does not use the blocks. A token with `refs` avoids the cost of a push's advertisement altogether.

## Forks

A fork copied its parent's overlay: with 30 branches, 30 cells of 1,665 bytes beside a record of 37. Now the first fork merges an
overlay of over 4 branches and tags into the parent's snapshot, and each fork is a record of 167 bytes and at most 4 ref cells. A fork
that loses a race with a push or another fork copies what is there. The price is a layer to read for a cold poll of such a parent,
and more merges of a busy one. Neither was measured.

A snapshot that only forks share would have left the parent's record alone, but needs a new kind of cell, and a layer per fork of a
moving parent.

**A fork still conflicts with its parent's pushes.** Dropping that condition is safe for GC, but a client could then see a push finish, find
no fork, and later find the fork without that push. `ForkOrderTest` forbids this.

## Next steps

- A mutation that copies a key range would let a fork take the overlay atomically, without a condition on it.
- The record lists every chunk of every layer, about 21 kB for 2 million refs, and each request reads and hashes that. The index
  could hold those pointers, if `verify` and salvage followed it.
- Salvage, and the repair of an inconsistent pool, hold all refs of a repository on the heap.
- A lookup reads whole chunks of 256 KiB.
