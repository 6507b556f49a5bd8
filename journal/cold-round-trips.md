# Round trips of cold small requests

## Problem

Among 200 front ends, most requests find nothing cached. Through a store with empty caches, a real push of a few kB took 13 to 19
sequential round trips, and a depth-1 clone 22 to 30 before its first byte. The goals at p90 are 2 for a poll, 4 for a fetch and 6 for
a push or depth-1 clone, and a tenth of the bytes.

`ColdRequestBenchmark` imports a repository with its tags up to 300 first-parent commits before its tip, and pushes those one by one
as git's thin packs, with the compactions that become due. Each request has a new store on in-memory tables, so the counts
start with the name's lookup and use no clock. Two runs of one build differ by up to 3 in the largest counts. Netty was not used for tuning.

## Each change by itself

p50 / p90. A row has the changes above it.

| Build | Push, jgit | Push, django | Fetch with an unknown have, jgit; django | Depth-1 plan, jgit | The same, django |
| --- | --- | --- | --- | --- | --- |
| Release 0.3.0 | 17 / 29 | 13 / 15 | 6 / 6; 7 / 7 | 22 / 27 | 30 / 35 |
| [`ObjectLoader`](read-path.md) | 17 / 29 | 13 / 15 | 6 / 6; 7 / 7 | 22 / 27 | 30 / 35 |
| Haves from any replica; numbers reserved beside the first reads | 15 / 27 | 11 / 13 | 4 / 4; 5 / 5 | 22 / 26 | 30 / 35 |
| `EntryCursor` | 15 / 27 | 11 / 13 | 4 / 4; 5 / 5 | 22 / 26 | 30 / 35 |
| `TipIndex` | 9 / 12 | 8 / 10 | 4 / 4; 5 / 5 | 5 / 7 | 5 / 8 |
| Tags read beside the first skip chain; locator pages only for unlisted objects; duplicates compared concurrently | 9 / 12 | 7 / 9 | 4 / 4; 4 / 4 | 5 / 7 | 5 / 7 |
| Chain bases in the header | 7 / 9 | 7 / 7 | 4 / 4; 4 / 4 | 5 / 7 | 5 / 7 |

Netty went from 19 / 22 to 7 / 7 for a push, from 6 / 6 to 4 / 4 for that fetch, and from 29 / 32 to 5 / 5 for the clone. The tip index also cut a depth-1
fetch of jgit from 12 / 16 to 8 / 9.

- **Haves.** A missed have only enlarges the pack. If none is found, absence is still confirmed, because one replica that is far behind would
  otherwise turn a fetch into a clone. I first missed that an import asks with `wait-for-done` which tips are reachable, and needs every answer.
- **Numbers** need no new mutation: the read and the conditional write run beside the two reads that a cold push makes anyway. A refused push leaves the block to the next.
- **`EntryCursor`** saves a locator page for each delta base in the same chunk. I expected a gain at p90. It shows only in the largest pushes, and in 1% of the bytes at p90.
- **`TipIndex`** reads the local indexes of the stored tip tree and of all newer segments at once. They answer for both the object index and the locator, in
  every format. It costs a push 160 to 350 kB, of which the saved locator pages return a quarter to three fifths.
- **Chain bases.** A file's chain runs through one chunk of each compaction since the tip tree was stored, and only a chunk named the next one.
  The field adds 5 to 10 kB to the headers that a fetch reads.

## A front end that is only behind

I had tuned for empty caches, and assumed that partly filled ones could only be better. With 16 stores that keep their caches and a random one for each request, they were worse:
one cached header made the pool count as warm, and the headers of the missed pushes were then found one at a time.

| jgit, 16 stores | Push | Fetch | Depth-1 fetch | Depth-1 plan |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 12 / 22 | 5 / 7 | 17 / 23 | 17 / 26 |
| The changes above, and [tree comparison](../docs/git-protocol.md#packs) | 10 / 18 | 5 / 7 | 7 / 14 | 12 / 21 |
| The member's missing headers in one batch | 5 / 7 | 3 / 4 | 3 / 6 | 2 / 6 |

Reading all missing headers would make each request of a large fork network pay for its siblings' pushes. So a segment record names its
layout group, and a request reads ahead only its own. The median fetch reads 41 kB instead of 28.

## A large tree

In a generated repository of 100,000 files, the tip index exceeds what a push may read. A push took 14 / 16 round trips in release 0.3.0, 12 / 13 with the changes above,
and 8 / 8 once the header marked the chunks with trees, so that it reads only their local indexes. The depth-1 plan went from 36 / 38 to 6 / 6.

## Options that were not built

| Option | Why not |
| --- | --- |
| Each tree's child numbers | 4 bytes per entry of every version, where a tree's delta takes about 100 bytes. A walk would still take one round trip per level, and the tip index takes two for all. |
| A commit's tree closure from its parent's and the diff | An object that left one path may be at another, so it needs reference counts. |
| A tip's whole closure in its node | Each front end has its own block of numbers, so the bitmap gains a run per push. |
| Read a thin pack's bases before it is known that the repository reaches them | The duration would tell whether a sibling has an ID. |
| Read only the headers of the wanted pushes | A fetch would save up to 300 kB, and need another round trip for the have's skip chain. |

## History of a path

The reads of a blame of django's `query.py` took 1,609 round trips: in a shorter replay, 940 were index lookups of directories, 220 graph pages, and 330
chunks and locator pages of trees. `HistoryWindow` loads the preceding graph pages and then each level of the path for all their commits, which gave 150. With the blobs, the
recent headers and the tip index it is 101, or 5 s at 50 ms. It triggers on an uncached page or on index lookups, so a warm walk does no extra work.

## What stands in the way

A push's seven round trips are the name; the state; headers, refs and base lookup; graph pages, tip index and number block; base chunks; the quorum
write; the commit. A front end that knows the name needs six. A poll takes 3 if the repository has a ref layer, and otherwise 2.
Above 7 are merges of old branches, whose parents' trees are outside the tip index, and duplicates.

The bytes did not fall, except for depth-1 clones and fetches. Mean kB of jgit; django:

| | Push | Fetch |
| --- | --- | --- |
| Whole chunks of delta bases | 1,180; 1,010 | |
| Segment headers, with the embedded data of about 16 pushes | 390; 370 | 400; 370 |
| Tip index | 160; 350 | |
| Graph pages | 56; 57 | 50; 57 |

## Next steps

[ranged-reads.md](ranged-reads.md) continues this with ranges of chunks and headers, the hint in a name's cell and fork networks. One point remains:

The tip index of a walk is held outside the memory accounts while a pack is planned. It is at most a quarter of the heap's cache per pool.
