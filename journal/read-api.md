# The read API against stock git

The read API runs JGit's parsers and diff code on an `ObjectReader` over `Repository`, so every object passes the store's
reachability check. JGit opens one object at a time, and on a cold front end each one cost an object-index round trip.

The repository is JGit's own. The tables are in memory, with 0.5 ms added to each read, and "cold" is a new store
instance. Times are the best of 15 (archives: 4) in ms, on 2 cores with a load average above 10. git 2.56 includes its
process start, and its own times differ up to 2.3x between the two runs, so trust the read counts more than the times.

| Call | Reads before | Reads after | Cold before | Cold after | Warm before; after | git, both runs |
| --- | --- | --- | --- | --- | --- | --- |
| Refs | 1 | 1 | 20 | 20 | 19; 10 | 42; 20 |
| Commit | 7 | 7 | 83 | 27 | 15; 7 | 20; 17 |
| Log, 100 commits | 119 | 12 | 163 | 84 | 25; 21 | 30; 28 |
| Root tree | 9 | 9 | 29 | 31 | 8; 2 | 11; 17 |
| Blob, 7 levels deep | 18 | 18 | 44 | 34 | 10; 9 | 20; 16 |
| Diff of one commit | 52 | 30 | 100 | 64 | 12; 8 | 22; 17 |
| Diff of 50 commits | 835 | 152 | 751 | 567 | 63; 89 | 59; 82 |
| tar, 36 MB | 3,376 | 105 | 3,018 | 1,201 | 341; 711 | 244; 333 |
| tar.gz | 3,376 | 105 | 3,773 | 2,467 | 1,318; 1,580 | 1,081; 2,509 |
| zip | 3,376 | 105 | 3,747 | 3,647 | 1,200; 1,339 | 1,035; 1,507 |

The worst gap was the cold tar archive, at 12x git. Commit 7c91193 batches the lookups, which left it at 3.6x:

- The log takes its IDs from graph data and looks up one page at once.
- A diff first walks both trees breadth-first, with one lookup per directory level.
- An archive looks up its next 512 entries at once, and keeps git's order.

A warm tar archive and a large diff are still slower than git's. Chunks are read one after another, and a cold blob still
costs a lookup for each directory in its path.

## Writes

Medians of 21 in ms, on a real cluster of 3 storage nodes on the same busy cores. These were the first calls of each
kind in that JVM. git ran with `core.fsync=all`, and writes one copy.

| Call | packtable | git |
| --- | --- | --- |
| Create (`init --bare`) | 63 | 20 |
| Fork (`clone --bare --shared`) | 58 | 45 |
| Update a ref (`update-ref`) | 40 | 9 |
| Set the default branch (`symbolic-ref`) | 32 | 16 |
| Delete (`rm -rf`) | 56 | 37 |
