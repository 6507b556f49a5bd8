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

## The 2-million-object history

The second measurement used a real cluster and generated histories of 100,000 and 2,000,000 objects.
No answer differed from git's. Warm reads were level with git, so the guess that the
tar writer needed work was wrong: a warm archive spends 36% of its time inflating and 28% on object-index lookups.

The worst gap was a cold diff of 453 files in the large history, at 27x git. A wall-clock profile put 83% of it in chunk
reads, made one at a time: locator page, local index, data chunk, and then each delta base. The options were:

- Read ahead on virtual threads in the front end. It needs no change in the store, but inflates on virtual threads, which
  starves new requests (response-streaming.md).
- A `prefetch` method on `Repository`. Every caller would have to manage a window to bound its memory.
- Chosen: `findObjects` groups its IDs by 32, and the first read of an object loads the chunks of its group, delta bases
  included. The log, diff and archive use it unchanged. This is commit bd717eb.

One cold run of each in ms, at a load average of 9 to 10, with git's time from the same moment in parentheses:

| Call | Before | After |
| --- | --- | --- |
| Diff of 453 files, large | 10,125 (374) | 3,003 (378) |
| Diff of 406 files, small | 2,894 (602) | 1,306 (316) |
| tar, large | 16,629 (2,469) | 11,092 (1,950) |

Only the first row exceeds the noise, and it is noisy too: other runs gave 2,906 (154) before and 1,731 (112) after. That
is 19x to 27x git before, and 8x to 15x after. The diff still reads 82 MB of chunks for 1,381 objects and 1 MB of patches.
Reading less would need smaller chunks, or reads of a part of one, which could not be checked against its ID.

The measurement found two more faults:

- Listing SSH keys read 64 partitions in turn, and took 7x as long as reading one key. With 16 at once it takes 3x.
- After a restart, `/readyz` succeeded while the SSH port still refused connections. SSH now listens first.

The large export, git's clone and git's push ran at the same time, each at about 15% of a core. Their wall times compare
with each other, but not with the import's, which had two thirds of a core. The import takes 2.1x git's CPU time, for
three replicas; git needs 18 s more for its bitmap and commit-graph.

## On an idle machine

Half of the cold diff's gap was the busy 2-core machine. On 32 idle cores, `bin/time-api` gave 4.1x git before any change.
Commit f9585d3 then made two changes, which were not timed apart. It loads up to 8 batches of 16 objects ahead on virtual
threads, which only read and verify chunks, so the objection above does not apply. It also takes an object's size from
its pack entry, which saves a local index per chunk. Three alternating runs on the large history, in ms:

| Call | Before | After | git |
| --- | --- | --- | --- |
| Cold diff of 453 files | 410, 373, 416 | 230, 265, 258 | 87 to 122 |
| The same, warm | 86, 70, 88 | 95, 95, 93 | |
| Cold diff of 1 commit | 60, 43, 46 | 46, 44, 45 | 5 to 8 |
| Cold tar | 2,058, 1,952, 2,055 | 1,986, 1,993, 2,789 | 779 to 942 |

The large cold diff is now 2.6x git. A small one gains nothing, since it fits one batch, and neither does an archive.

Detach repeated SHA-1 collision detection on objects that had passed it. Without that it takes 16 s on 16 cores, where an
import of the same history takes 22 s, so most of the 270 s timeout was the busy machine too. Copying segments with their
object numbers would be faster still, but a detach is also the way out for a pool that has used up its numbers.

An SSH login read its key on one of a few I/O threads, so slow reads stalled every transfer. MINA's `AsyncAuthException`
looks like the remedy, but thrown from a public key authenticator it skips the check of the signature. Each I/O event now
runs on a virtual thread instead.

## 8 million objects

docs/capacity.md has the figures of commit ae58b5d. Twelve cold clones saturated 16 cores at 5 CPU s per GB, against a
floor of 1.9, which is why polls and pushes beside them were at their limits. The run was not profiled. A first guess,
that the chunks were promoted through the cache, was wrong: a pack of that size already bypasses it.
