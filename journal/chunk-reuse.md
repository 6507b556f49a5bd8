# Compactions that reuse chunks

## Problem

Each compaction rewrote all bytes of its inputs. For 960 MiB of incompressible files of 8 MiB, that was 5.7 bytes written per pushed byte.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| List the kept writes in the segment's record, and keep all their chunks | Their old headers and dead objects would stay. The manifest would grow by a write per input. |
| Skip large chunks without reading them | It saves reads too, but a delta search and the entry directory need the bytes. It would be a second path through the writer. |
| **Write the segment as before, and point to an input's chunk that has the same SHA-256** | No other code knows of it, except that the builder keeps the boundaries of chunks of whole blobs. |

A write's chunks no longer live and die together. So the sweep, and the check that tells a lost chunk from a deleted one, read the headers that have reused chunks.

## Result

The same pushes now write 1.0 bytes per pushed byte, before replication, in one run. A compaction still reads and hashes them.

The first version reused few chunks of small files after a delta search: it treated each incompressible payload as one to compress again.

## Unread chunks

At thousands of pushes a second, each level of compaction read, hashed twice and spooled every pushed byte. So the second option was built too, for compactions that only copy. The
local index shows that a chunk has only whole blobs, and the directory omits them, so a later read of one takes the whole chunk. The writers' reads fell [from 39 to 12 kB per push](group-commit.md#many-front-ends), together with smaller headers.

**The first version corrupted SHA-256 pools.** It parsed the local index as SHA-1, and left the format out of the chunk's record. The simulation reached the path in few seeds, and found
it only after its threshold was lowered more often.

## Next steps

- A chunk with one dead blob, or with blobs both in and outside the tip tree, is rewritten.
