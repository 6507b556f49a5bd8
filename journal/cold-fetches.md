# Round trips of a cold incremental fetch

## Problem

A front end that holds nothing of a pool made dozens of sequential storage calls for one small fetch. The goal is 8 at p90.

`RoundTripCounter` counts them without a clock: a table call blocks until no thread of the request can continue, and all
blocked calls then form one round trip. The workload imported JGit's history up to its 1,200th first-parent commit, and pushed
the next 300 one by one to in-memory tables with automatic maintenance. After every second push, a store with empty caches served a
fetch with 16 haves. Bytes are relative to `git pack-objects --thin` of 2.39 without bitmaps. Each row is one run, of 62 or 63
fetches per column, or 21 after the full compaction.

| Build | Pushes | 1 commit behind: p50, p90, bytes | 1 to 50 behind: p50, p90, bytes |
| --- | --- | --- | --- |
| Before | Whole objects | 20, 28, 1.68 | 99, 136, 1.58 |
| Prefetch, and no search for any small push | Whole objects | 4, 4, 4.40 | 5, 6, 4.31 |
| The same | Thin | 4, 4, 1.00 | 6, 25, 0.96 |
| Before, after a compaction of the whole pool | Whole objects | 21, 28, 1.68 | 105, 149, 1.58 |
| Prefetch, after that compaction | Whole objects | 18, 19, 1.69 | 28, 34, 1.58 |
| The same | Thin | 9, 17, 0.99 | 18, 33, 0.92 |

The pushes of whole objects were a mistake: `pack-objects` used a bitmap, and so made no thin deltas. They turned out to be a good
model of JGit as a client.

## Changes

- Over half of the round trips were index lookups of the search for a delta base at the same path, one per commit and tree level.
  An entry of a small thin push is now copied without a search, unless it has a hint or is the base of an older version.
- A search first looks for the older version in the local index of the newer one. The table predates this change.
- The searches that remain, and the re-encoding, run in parallel before the pack starts.
- Segment headers, ref layers, stored bitmaps and the lookup of the haves share one round trip if no header of the pool is cached.

## What failed

The second row skipped the search for every small push, on the guess that a whole object is a new file. That is false for a
client that sends no thin packs, and fetches had 2.6 times the bytes. A segment without external bases is therefore still
searched, at the cost of its round trips.

Reading the graph nodes of the haves before it is known that the repository reaches them would save up to two round trips. It was
not built, because the time of a request would then depend on whether a sibling fork has a guessed commit.

## What remains

A fetch misses the goal whenever it needs one search, which is the case for a range inside an import or a large compaction.
A depth-1 clone through a cold front end took 11 to 32 round trips, up to 10 of them index lookups of its tree walk.
