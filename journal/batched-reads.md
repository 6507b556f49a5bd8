# Recursive trees, grep, paged diffs and sorted refs

## Problem

Listing django's files took 3,300 calls, and sorting 1,504 branches 1,506. There was no grep, and a diff came as one body. The
goal for each new read was half of git's time when warm, and twice when cold. A cold blame of django's `query.py` was to take under
5 s with 50 ms to storage.

## Decisions

- **The reads work by ID, in the front end.** The store's `TreeWalker` goes level by level on numbers, so it has neither paths nor git's
  order, and a pending push has no numbers. `FileWalker` walks depth first, and on a miss reads the trees of its next few thousand entries in
  one batch, after `loadTipTrees`. The pre-receive callback thus gets every read. A cold first page of django takes 10 round trips, 8 of them before the first tree.
- **A position is a list of entry indexes**, not a path. It is short for any path, and works in an imported tree that is not sorted.
- **Grep keeps a Bloom filter of each file's 4-grams**, at one bit per byte. Without it, a warm search of a tree that exceeds the
  content cache would inflate what git inflates. A cache of results would help only a repeated pattern. The filters serve any pattern and
  commit. The search without them was not built, so the cold column is the only estimate of their gain: 11x and 24x.
- **RE2/J took 49 ns per character**, so it sees only lines with a literal that the expression requires. It exposes no syntax tree, so
  `RegexSyntax` scans the text, and a test compares that with RE2/J on random expressions. RE2/J 1.8 has no limit on
  nested repetitions, and `simpleFold` does not cycle for U+1C80 to U+1C88, which a loop over all code points showed. Both are refused before compilation.
- **A diff caches its list of files and renames**, so a later page computes only its patches.
- **Refs by date come from graph nodes**, in one scan with a heap. The first 4,096 are cached per version of the refs.

## Where the time goes

This is the first version. The machine's load average was 44 to 51, on 32 cores, so single runs differ by up to 2x. Time over git's, for django / 2 million objects:

| Read | Cold, goal 2 | Warm, goal 0.5 | What stands in the way |
| --- | --- | --- | --- |
| Sorted branches | 1.6 / 1.3 | 0.20 / 0.16 | |
| Grep | 0.7 / 0.9 | 0.06 / 0.04 | |
| Page of a diff | **3.1 / 2.3** | 0.39 / 0.14 | One thread compares the trees, scores renames and writes patches. In a profile of the large history, the first two alone took about git's whole time. Each level of trees adds round trips. |
| Recursive tree, all pages | **5.5 / 4.4** | **2.3 / 2.5** | A page has at most 1,000 entries. A request for one commit takes 1.2 to 1.6 ms, so 20 empty pages would take git's 27 ms. A page takes 1.2 ms of CPU in the large history. In django, a quarter of the CPU is cache lookups of 3,300 trees. |

The history of 8 million objects did not fit the disk that was available.

## Each change by itself

These runs had load averages from 44 to 188, so only the round trips and the profiles' shares are reliable.

| Change | Before | After |
| --- | --- | --- |
| Tree entries written as bytes, with one path per directory: the front end's CPU per page | 3 to 4 ms | 1.1 to 1.4 ms |
| `LineInterner` in place of a string per line, and counts in an array: a warm page of the large diff over git's time | 0.26 | 0.14 |
| Windows of history in the background: cold blame with 50 ms to storage | 108 round trips, 8.6 s | 39 to 42 round trips, 3.1 to 3.7 s |

The blame had loaded six windows one after another, each with about 12 round trips, and 1.8 s of CPU overlapped with none of them. Now 16 pages start
before the file is resolved, and four windows of 64 pages once the walk has passed the first four. The price is up to a second of CPU,
outside the CPU limiter, for a cold blame of a file that is only a little older than 600 commits.

## Wrong guesses

- Patches were thought to equal git's. Git ends a hunk's function line before the first byte that is not UTF-8, which the generated files found.
- JGit's `DiffFormatter` takes context lines from the old text. With `-w`, git takes them from the new one, so `HunkWriter` replaced it.
- `git grep -E '^$'` reports an empty line after a file's last line feed, and `-P` does not. The API follows `-P`.

## Streamed trees and parallel diffs

The tables above are of the first version. A recursive tree had a floor of one request per 1,000 entries, which alone exceeded half of git's time. Its
floor is now one request (1 to 2 ms), a cache lookup per directory and a copy per entry. A cold diff's floor is git's own work, plus reading and
verifying whole chunks for old objects (17 MB in django, 56 MB in the large history) and 35 to 70 round trips, so it meets the goal only on several cores.

Time over git's, for django / 8 million objects, at load averages of 100 to 200 on 32 cores and `nice -15` for both sides. Steps are cumulative, and noisy:

| Step | Cold tree | Warm tree | Cold diff |
| --- | --- | --- | --- |
| Before | 7.5 / 7.3 | 2.1 / 4.7 | 5.4 / 4.9 |
| Streamed pages of 100,000 from the trees' bytes; contents resolved in parallel; an object keeps its size | 2.6 / 1.8 | 0.58 / 0.35 | 2.7 / 2.8 |
| Lookup, load and computation by slice; subtrees level by level; a tip index of trees alone | 2.0 / 0.85 | 0.51 / 0.26 | 1.7 / 1.5 |
| Final code, pass with 46 runnable threads on the 8 cores | 2.3 / 1.3 | 0.47 / 0.32 | 2.3 / 2.1 |
| Final code, two more passes beside other work | 1.8, 1.9 / 1.3, 1.1 | 0.46, 0.52 / 0.40, 0.31 | 1.7, 2.2 / 2.1, 2.1 |
| Final code, the one pass in which the 8 cores were otherwise nearly idle (in the docs) | 1.4 / 0.74 | 0.41 / 0.26 | 1.3 / 1.1 |

Beside other work the CPU limiter falls to 2 permits, while git's diff needs one core. In the last pass rails/rails had 1.18, 0.30 and 1.97.
A run on an idle machine timed out during its import.

- Reading the size of a delta inflated it, once for each pair of rename candidates: 18% of a cold diff's CPU.
- `SpanTable` replaced sorted signatures, which were 16% of the large diff's time. The request's CPU fell from about 320 to 280 ms.
- Reading a page's blobs with the rename candidates took django's diff from about 41 round trips to 36.
- A wrong step: a search that tested for a full page after it got its CPU permit ended pages early.
- 16 concurrent cold trees and diffs of the large history, with clients that paused, succeeded on a heap of 256 MiB.
- `bin/compare-api`, with 20 samples each of django, rails, netty and netty in SHA-256, found two differences. One is the limit of 1 MiB for hunks. The
  other was a tie between renames, which git breaks by the slot of a candidate, and not by its path. That is fixed.

## Next steps

1. `packtable import` sets the default branch after its push, so the tip layout can go to another branch. That is the likely cause of netty's cold
   tree: 1,231 index keys and 13 MB, where django reads 1 key and 1.2 MB.
2. Repeat the measurement on an idle machine.
3. Larger pages for a search with many matches.
4. Write a page's patches on several threads, and load the tip trees beside the commit.
5. Cache each window of refs by date, so that a page past the first 4,096 does not scan all refs.
6. Give the windows of history CPU permits, and time a cold log of a path before and after them.
