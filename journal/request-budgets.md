# Request budgets

## The problem

Admission control counted requests and objects, not bytes. With a 1 GiB heap, 16 reads of a 1.9 MB file with 50 versions
ended a front end, because each `ContentReader` kept 64 MiB. One 400 MB push per core blocked every virtual thread. Six
pushes that filled the scratch disk killed the JVM with SIGBUS. 32 slow uploads held all push slots.

## Heap

| Option | Why not, or why |
| --- | --- |
| One shared cache of delta bases | An import's workers would contend on it for each of 8 million objects. Not built. |
| Soft references | They are cleared by full collections, which is the pause to avoid. Not built. |
| Closeable readers | Readers are created inside worker loops in a dozen places. |
| A reservation per thread and task | Chosen: `RequestScope` is a scoped value that `Tasks` propagates, and it ends with its task. |

Without cache memory a reader keeps two bases. Without buffer memory a buffer of over 64 KiB goes to the scratch disk. Only
a tree that must be a heap array waits, for up to 30 s. So load slows requests down before it refuses any.

## Large objects

Applying a chain wrote every intermediate version. `PieceTable` composes the deltas and copies the object once. It holds
at most 16,384 pieces and then flattens, so a delta of one-byte copies cannot exhaust the heap. A push also keeps up to
1 GiB of its resolved large objects, which each of its stages used to resolve again.

## Threads

Running every push on a platform thread would have been simplest, but adds a hand-over to each small push, and would not
cover a fetch that re-encodes one large object. The primitives (inflate, deflate, hash, apply) leave a virtual thread when
their input exceeds 64 KiB. They also check for cancellation, so a disconnect ends the work at the next object.

## Scratch disk

A mapped file is filled with zeros first, so a full disk is an `IOException`. `fallocate` would save that write, but Java
has no call for it. Mappings are still freed by the garbage collector: closing them with the request would keep every
buffer of a long import until its end.

A collection was forced after each 2 GiB of mappings. Once the whole heap was resident and collections were rare, the unused mappings of 30 pushes of 30 MB took a front
end with a `memory_limit` of 1 GiB to peaks of 923, 1,033 and 1,070 MiB in three runs. The interval is now a quarter of the heap, from 128 MiB to 2 GiB, and two runs peaked at 851 MiB.
The price is more collections: on a heap of 512 MiB, two pushes, a backup and a restore of 540 versions of a file of 16 MiB took 212 and 215 s instead of 206 and 208 s, side by side.

## Uploads

A stall was measured per read, and an upload at 28 KB/s never blocks for 200 ms at once. Uploads now count their total
wait, give up their slot, and queue again after the trailer. Their entries' sizes go to a second spool, 12 bytes each, so a
client that sends a million entries and stalls holds no object memory.

## SSH

Connections that have not authenticated have their own limit. A shorter login timeout was rejected, since people type
passphrases, and a client can reconnect faster than any timeout. When the set is full, the address with the most
connections loses its oldest.
