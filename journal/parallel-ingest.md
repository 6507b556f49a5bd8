# Ingesting a large pack on many cores

An import of rails/rails (992,667 objects) took 90 CPU seconds: 39% collision detection, 17% resolving deltas and 14% the
JIT compiler. Only 8 s were serial, but on 32 cores that is most of the wait. Of the 8 s, the scan took 5.3 and numbering
and graph data 1.6.

## The scan

A pack has no table of contents: only inflating an entry shows where the next one starts.

| Option | Outcome |
| --- | --- |
| Spool the whole pack, then scan it in parallel | Rejected. A limit would be enforced only after the upload, and a slow upload would hide none of the scan. |
| Read ahead by 9 bytes per remaining entry, the least that must follow | Rejected. A pack ends with its largest entries, where that is under one block. |
| Read ahead until the input ends with its own checksum; workers search each block for zlib streams | Chosen, 3b48acd |

What a worker finds is a function of the bytes at an offset, so a false or missed stream costs only time. The price is
that a corrupt pack of over 10,000 objects, from a client that keeps its stream open, is refused at the client timeout
instead of at once. Review found that 16 MB of empty streams could hold 250 MB of results, so a search now stops at 8,192
streams, and only two pushes of a process read ahead at once.

| Import of 2 million objects (seed 5), 32 cores, 3 alternating runs | 6dfc5f9 | 3b48acd |
| --- | --- | --- |
| Time, s | 20.5 (18.9 to 25.5) | 15.7 (15.4 to 16.6) |
| CPU, s | 295 (292 to 366) | 298 (291 to 302) |

## Promoted garbage

An import of 8 million objects into a 3.25 GiB heap caused a full collection every 2 s in its last third. Each worker kept
its last 64 MiB of resolved objects, long enough for them to be promoted. A depth-first walk needs only the ancestors, so
it now keeps 512 objects. In one run each of rails/rails under G1, the collector's CPU fell from 12.4 s to 7.3 s; total
CPU, 123 s and 121 s, did not clearly change.

## The special case for imports

An import into an empty pool used to fence all other writers instead of reading its index rows back. Once the write
itself returned the competing cells, that saved no request, and f2756bc removed it.
