# Large objects

Release 0.2.0 was tuned on source code. Several of its mechanisms stopped at one chunk or at 2 MiB, and each stop was a
defect for a repository of binary files.

## A depth-1 clone exhausted the heap

A response prefetches six batches of chunks, and re-encoded up to 1 MiB per chunk ahead of the client. A batch was measured
by its data chunks, and the data chunk of a large entry holds only its header. So one batch could hold hundreds of files.

Counting continuation chunks was the obvious fix, and it is not enough: the chunk of a small push with a 10-byte delta is as
small. `SectionWriterTest` had all 30 of its files on the heap in both cases. The limit is now per batch.

## A compaction re-encodes the entry that is being sent

After an entry's header, only the rest of that zlib stream is valid. Relocation needed an identical copy, but a compaction
turns the first version of a file into a delta. A clone of large files is nearly always inside an entry, so it failed.

| Option | Decision |
| --- | --- |
| Compress the object again, and hope for the same bytes | No. The client's zlib wrote them, and an old delta cannot be computed again. |
| End the stream with stored blocks | No. It needs the position of a deflate block's end, so every byte sent would be inflated. |
| Read each entry in full before its header | Up to 6 chunks, which also makes one storage request of them. Beyond that, each clone would write its largest file to the scratch disk. |
| Pin the segment in the pool's metadata | No. A slow client would keep a whole segment, and a clone would need a write. |
| Spool the rest of the entry once a compaction has dropped it | For longer entries. It costs one read of the pool per second of such entries. |

The check runs on its own virtual thread, because a write can block until the socket's buffer has drained.

## Deltas above 2 MiB

JGit's `DeltaIndex` needs both objects on the heap. `SparseDeltaBase` indexes at most 90,000 blocks of a mapped buffer instead,
and extends each match in both directions. JGit's denser index stays for small objects.

I expected that to fix the history whose delta base is on a deleted branch. It does so only after GC: until then each version is
a delta against an omitted base, and was sent whole. Such siblings are now sent as deltas against the first.

| Case of `LargeObjectTest`, with a file of 2.2 MB | Before | Now |
| --- | --- | --- |
| Clone of 5 versions without their base | 11.0 MB | under 2.21 MB |
| Fetch of a version that was pushed whole | 2.2 MB | under 1 KB |
| Re-encodings for 8 concurrent depth-1 clones | 8 | 1 |
| Bytes read for a tiny file on a base of 4 MiB | 4.2 MB | under 0.6 MB |

The price is that a thin fetch of a large file that has changed completely inflates both versions, once per front end.

## The cost of reading an entry

A limit on the ratio of a delta and its base does not bound a chain, which can halve the size at each step, even across pushes.
So the limit applies to the largest object of the chain. A push does not read the chain of a stored base, and assumes the
largest allowed one. The limit changes only at powers of 4, or every edit that shortens a file would be stored whole.

Redis's history up to 3,000 first parents below its tip, pushed as git's pack of 12.38 MB, clones in 12.42 MB before and after
these changes. After a compaction it has 11.36 MB instead of 11.28.
