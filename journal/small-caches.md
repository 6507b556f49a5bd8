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

## The mix with 128 MiB

The set-up of [depth-1-clones.md](depth-1-clones.md), with 26 s of warm-up and 10 s at 3 units per second. Beside the
policy, 72ca2b7 prefetches 1.5 MiB batches instead of 0.5 MiB and gives chunks 14 MiB more; these were not timed apart.
Medians and ranges of 3 alternating runs, all of which kept the latency limits:

| | 010b428 | 72ca2b7 |
| --- | --- | --- |
| CPU s per unit | 4.43 (3.59 to 4.76) | 3.72 (3.53 to 3.82) |
| Depth-1 first byte, p99 ms | 309 (301 to 677) | 175 (135 to 210) |
| Slowest full clone, MB/s | 293 (211 to 294) | 336 (321 to 390) |

The CPU ranges overlap, so only the latency gain is established. The 6.0 s above came from a pool with nine times the
pushes, and is not comparable.
