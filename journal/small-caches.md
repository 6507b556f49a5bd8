# Clones that exceed the cache

With 128 MiB of cache, the mix cost 6.0 CPU s per unit and missed its latency limits at 2 units per second. Re-encoding
was 18% of the front ends' CPU. Caffeine admits by frequency and ignores cost, so the chunks of each full clone compete
with re-encoded entries, which take over ten times as long per byte to restore.

Graph nodes, bitmaps, segment headers and index entries were never at risk: they have a cache of their own.

## Policies

A synthetic trace of the mix's accesses ran against the real cache. MB missed per unit:

| Cache, pack (MiB) | Policy | Tip | History | Pages | Re-encoded |
| --- | --- | --- | --- | --- | --- |
| 83, 462 | Admit everything | 2.4 | 440 | 10.3 | 9.4 |
| | A sixth reserved for pages | 23.6 | 453 | 3.8 | 9.7 |
| | A pack fills at most two thirds | 0 | 457 | 3.4 | 7.6 |
| 890, 1,900 | Admit everything | 0 | 1,137 | 10.0 | 9.8 |
| | A sixth reserved for pages | 0 | 1,394 | 0.1 | 9.6 |
| | A pack fills at most two thirds | 0 | 1,473 | 0.3 | 2.7 |

The reserve (5f97fb2, removed in 62ab140) protects pages only, and takes the room from the tip. Since 72ca2b7, a pack of
over twice the cache adds only its oldest chunks, up to the cache size less 256 MiB. That trades more sequential,
prefetched reads of a huge clone for fewer serial reads of small requests. Its cost for such a clone was not timed.
