# Fault tests of ranged reads, pack checkpoints and the read API

A model that wrote none of this code read its changes and tested it from outside, against git 2.56. The clusters had 3 storage nodes, and
2 or 3 front ends with 1 GiB of heap, on 8 shared cores of a machine with a load average of up to 220. The builds were 379202e to 80f08d2.
The scripts were not kept.

No test got a wrong byte, a wrong trailer, an incomplete pack or another fork's object. Three defects let one reader stop or crash a front end.

## Defects

| Request | Effect | Cause and fix | Test |
| --- | --- | --- | --- |
| A batch that names one commit of 4 MiB 1,000 times, from 16 clients | The front end exited with `OutOfMemoryError`. | Memory was reserved per parsed commit, and each item decoded another copy. A page of refs to one commit had the same code. A request now decodes a commit once (c01f611), and 16 such batches get 200. | `repeatedCommitIsDecodedOnce` |
| A recursive tree that repeats an imported name of 1 MB | 100 MB of paths without a reservation | Only directory prefixes were counted. It now gets 413 (c01f611). | `recursiveTreeReservesEachCopyOfALongName` |
| A search for 998 `a` and `ba` in a line of 30 MiB of `a`; a log with such an `author` of 15,000 bytes and a name of 8 MiB | Every request of the front end waited for 3 to 5 s. The log took 13 s. Neither checked for cancellation. | `String.indexOf` compares the literal at each offset, and its intrinsic has no safepoint, so the next GC waited for it. `LiteralSearch` takes 0.5 to 1.1 s and 0.3 s (e035cbc). | `cancelledRequestEndsWithinOneLongLine`, `findsLongLiteralInLinearTime` |

My first fix (20c018f) only cut the text into windows. That ended the pause, but the log then took over 300 s on a new front end, probably
because `indexOf` is vectorized only once its caller is compiled. `indexOf` now gets 16 bytes of the literal, and Netty's Knuth-Morris-Pratt search continues from their
first occurrence. I did not time ordinary searches before and after.

## Packs

| Promise | Test | Result |
| --- | --- | --- |
| P3, P6: the trailer is right, and a pack has exactly its wants' objects | Four forks each of flask, netty and rails got one edit per round, so that their packs had equal counts. Requests drew the front end, depth, filter, `ofs-delta` and `thin-pack`, between pushes, force pushes, cleared caches, compactions, GC and `verify`. | All 260 packs had the right SHA-1 and count. The 241 that were indexed had git's object set. After each run, the counters of its cluster showed a checkpoint for 23% to 75% of the lookups. |
| PL3: the same after a repair | A chunk was damaged on all 3 replicas after its pack had checkpoints, and a fork pushed the objects again. Compaction and GC followed, and then a second loss. | The damaged clones failed with "data loss". All 99 other packs were right. |
| GT3: filtered fetches are complete | git cloned flask and netty with one of 6 filters, and fetched with the same or a looser one, at several depths, in v0 and v2. With an unchanged filter, lazy fetches were disabled. | 52 fetches passed `git fsck`, and brought no unreachable object. |

## Faults

| Promise | Test | Result |
| --- | --- | --- |
| P3, FM7, GT6 | Three runs of 150 s on a generated history with incompressible files of up to 700 kB, with a cache of 96 MiB, a grace period of 12 s and a sweep every 5 s. Clones paused for up to 25 s, and fetches and batches followed a cleared cache. A storage node was killed every 15 s or so. In two runs, 215,000 bits of that node's value files were flipped while it ran. | No request failed: 380 pushes, 122 clones, 456 fetches and 25,992 files beside 119 compactions and 27 kills. `verify` then found nothing to repair. |
| TB4: a bad copy that a read meets is rewritten | One bit of a small file was flipped on each subset of the replicas, before a cold batch, `raw`, fetch by ID or clone. | With one good copy, all 24 reads were right, and 13 rewrote a copy. A read that starts at a good replica sees no other, so `verify` repaired the rest. With none, all 4 reported the loss. |
| FM12: a hint of ref layers never selects refs | Three names were pushed to, renamed, deleted, forked and detached, with 70 refs per push. | All 752 cold listings had the expected refs. |
| The chaos run | `corrupt_replica` with seeds 901 and 902, and `stale_replica` with 901 | All passed. |
| Earlier black-box cases | 34 on pack sizes, heap limits, slow clones, GC, `verify` and reads, on 379202e | All passed. |

## Read API

| Promise | Test | Result |
| --- | --- | --- |
| P6, AC1, AC11 | With warm caches, the commit, tree, blob and tag IDs, abbreviations and page tokens of a private fork, another pool and a force-pushed tip went to tree, grep, diff, log and batch. Hidden refs were listed by date after an admin had. Page tokens were also malformed. | 2,454 requests per run: no leak, and no 500 |
| RD2 on generated data | 180 each of filtered logs, paged diffs and recursive trees, on a random graph with skewed dates, whitespace edits and type changes; 5,300 refs by date | All equal |
| RD2 for searches | 190 random patterns, against `git grep -F` and `-P`, with page boundaries and lines around the block size | 4 differed, only in empty or non-ASCII lines. I examined one: `s` does not match `ſ` in a fixed string, as documented. |
| RD2 on real data | `bin/compare-api` with 12 samples on flask, netty and rails | Equal, except two diffs of rails with a file over 1 MiB, which gets no hunks. Its sorted branches differed because only one was pushed; all 82 of rails were then equal. |
| Signatures | The latest 1,000 commits of rails in a batch | All 892 signed ones hash to their ID again when signature and payload are joined. |
| Pages stay at one commit | The branch moved after each page of a tree, search, diff and log. | Equal to the pages of the first commit |
| Memory is bounded | Trees of 10^12 files or empty directories, 450,000 entries or 200 long levels; lines of 30 and 200 MiB; signed commits of 15 MiB; deltas of a 12 MB file; up to 24 clients | After the fixes, 200, 413 or 503. 11 of 16 concurrent searches of 1.2 GB each outlasted the client's 40 s. |

## Not tested, and next steps

1. Checkpoints between different builds, a forced mismatch of the CRC, and TLS or SSH were not run here.
2. Nothing counted the chunks that the compactions reused, or the decisions of the cache's admission. The fault runs only had the conditions for both.
3. A signed commit keeps its payload in Base64 beside the 3 bytes per byte that are reserved for it. Twelve clients with 15 MiB each did not exhaust 1 GiB; a smaller heap was not tried.
4. By reading only: if a hedged range read gets its good answer after another replica's bad one, it has no whole value, and leaves that copy to the scrubber.
5. A regular expression of 2,500 instructions may run over 4 GiB for one page. It ends when its client disconnects, but has no time limit.
