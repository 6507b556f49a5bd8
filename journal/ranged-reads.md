# Reading headers and chunks in part

## Problem

After [the round trips had fallen](cold-round-trips.md), a cold push of a few kB still read 1.4 to 2.1 MB and a cold fetch 430 to 610 kB: whole chunks around a few delta
bases, headers with the data of other pushes, and the whole tip index. The goal is 180 and 45 kB at the median. What a push must read is its bases and their chains, about 30 to 50 kB. A fetch must read its pack.

The method is that of [cold-round-trips.md](cold-round-trips.md). "Requests" counts one per run prefix in each call, as in a cluster of many tablets.
I tuned on jgit and django. Netty then showed one defect, which I fixed. Nothing was changed for rails.

## Each change by itself

Median kB, and round trips at p50 / p90. A row has the changes above it.

| Build | Push, jgit | Push, django | Fetch, jgit | Fetch, django |
| --- | --- | --- | --- | --- |
| 276f34d | 1,707; 7 / 10 | 1,659; 7 / 7 | 485; 5 / 5 | 431; 4 / 4 |
| Header prefixes, entry directory, `PreviousTrees` | 233; 8 / 21 | 463; 8 / 9 | 51; 3 / 4 | 431; 4 / 4 |
| The trees' index for merges; a directory for small compactions | 398; 8 / 11 | 347; 8 / 8 | 47; 3 / 3 | 296; 4 / 4 |
| Reachability and tags from the overlay; a directory for pushes of over 64 objects | 298; 8 / 11 | 103; 7 / 7 | 19; 3 / 4 | 18; 3 / 3 |
| `PushPrefetch`: trees beside the bases | 378; 7 / 10 | 112; 7 / 7 | | |
| No directory up to 512 pushed objects; large trees reconstructed too | 371; 7 / 9 | 118; 7 / 7 | 17; 3 / 3 | 18; 3 / 3 |

| Change | Its own gain |
| --- | --- |
| `PreviousTrees`, turned off in the fourth row's build | jgit 485 kB; 8 / 12. Django 7 / 10, and 710 kB at p90 instead of 215. |
| One run prefix per 16 MiB of a pool, instead of one per compaction | Requests of a push: 23 to 17 on jgit, 19 to 15 on django. Of a fetch: 8 to 6, and 7 to 5. |
| Ref layers in the name's reservation | A poll takes 2 round trips instead of 3, from the second cold poll after a merge of the overlay on. |
| The newest index cell of a row first | A django fetch reads 22 kB at p90 instead of 215. The abandoned cell of a retried push had forced the exact test of reachability. |
| Continuations of a small clone read ahead | A depth-1 clone of jgit takes 10 round trips in all instead of 13. |

## Design

- **A slice is whole delta trees,** so no chunk format changed, and a clone reads nothing new. Its checksums are in the directory. A checksum per 16 KiB in the header would
  have doubled a header that is already 190 kB for django, and a reader would still have needed the locator page (32 kB) and the entry's offset.
- **A header is one cell, ordered by who needs what.** A second cell for a push's blobs would have cost a warm fetch a round trip.
- **Tip nodes instead of a tip's closure.** A descendant's skip chain meets an older segment only in the skip chain of that segment's last commit. Those nodes
  take about 1 kB, where a closure grows by a run per push.
- **Small trees are reconstructed.** git never sends a tree of one to three entries as a delta, and Java paths have five of those in a row. Reading them costs up to three round
  trips per level. Replacing each pushed child by its delta base gives the old tree, and its ID proves that.
- **The reader of a poll writes the hint,** so no merge pays for it, and forks that share a cached layer get none.
- **A node could have checked the whole cell** and returned a range with the CRCs of the rest, which needs no format change. It would still read 256 KiB from disk, so I did not build it.

## Failures and wrong guesses

- **Slices everywhere** made walks slower: a cold log of a path took 33 round trips instead of at most 26, and a tree comparison one per level. Only batches of up to 64 objects outside a walk use them.
- **Partly warm front ends got slower,** again. With 16 stores that keep their caches, a push took 6 / 8 instead of 5 / 7, and a fetch of 10 commits 4 / 7 instead of 3 / 4. A process that has a pool's
  oldest header now reads whole headers as before, which gives 6 / 7 and 2 / 6.
- **A race** made one fetch in six read every header: the lookup of the haves returned before the prefixes were cached. A thread that misses now joins that batch.
- **I limited reconstruction to 2 KiB,** assuming that git sends larger trees as deltas. It gives a base to only one of the paths whose last 16 characters are equal, such as a package and its tests. Netty's p90 was 10 instead of 7.
- Prefetching trees whenever two deltas share a base saved jgit one round trip at p90, for half as many bytes again at the median. It was dropped.
- Keeping blobs out of a header's outline beyond 1 KiB instead of 4 gained nothing.

## Result

| | Goal | jgit | django | netty | rails | django with 20 forks |
| --- | --- | --- | --- | --- | --- | --- |
| Poll, round trips at p90 | 2 | 2 | 2 | 2 | 2 | 2 |
| Fetch | 4 | 3 | 3 | 3 | 3 | 3 |
| Push | 6 | **9** | **7** | **7** | **7** | **7** |
| Depth-1 clone, before streaming | 6 | **7** | **7** | 5 | **8** | **7** |
| Median push, kB (276f34d) | 180 | **371** (1,707) | 118 (1,659) | 136 (1,426) | **964** (2,057) | 107 |
| Median fetch, kB (276f34d) | 45 | 17 (485) | 18 (431) | 18 (495) | 20 (611) | 18 |

The fetch is one commit behind. From 10 behind it takes 4 to 5 round trips at p50 and 9 to 13 at p90, where 276f34d took 4 to 7 and 7 to 11. The bytes are those of chunks, without metadata
and index rows. In the last column, a fork gets a push after each commit, compactions mix them, and the requests go to upstream.

### On running clusters

These ran on 8 cores of a machine that other work mostly saturated, once each. Only the comparisons that alternate mean much.

**CPU.** Two clusters of 3 storage nodes and 2 front ends, with TLS between nodes, got the same 300 commits alternately, one request at a time over an open HTTP connection. `DELETE /cache` preceded each cold request.
The figures are mean ms of all processes without the JIT compiler, before and after the first four rows above. Warm means that two front ends take turns.

| | Poll | Fetch | Fetch of 10 commits | Push | 70 polls, 25 fetches and 7 pushes, s |
| --- | --- | --- | --- | --- | --- |
| django, cold | 2.4; 2.7 | 10.0; 6.8 | 13.0; 10.9 | 34.9; 29.0 | 0.66; 0.56 |
| jgit, cold | 3.6; 3.8 | 10.7; 7.4 | 15.5; 14.1 | 37.6; 36.4 | 0.78; 0.70 |
| django, warm | 2.0; 2.0 | 3.8; 4.0 | 5.5; 5.8 | 21.9; 22.4 | 0.39; 0.40 |

The goal for the last column is 0.35 s, on many machines, and is missed. On jgit the warm requests took up to 9% more, with the new build always second. The later return to whole headers is not in these figures.

With all other changes since 276f34d too, django's unit took 0.79 and 0.63 s cold in the third round of a run, and 0.52 and 0.50 s warm in the second. In a shorter run, whose code was less compiled, it
took 1.01 and 0.92 s cold, and 0.55 and 0.54 s warm. A warm poll alone costs 2 to 3 ms on this machine at such a low rate, so the polls take half of the goal.

| | Goal | Measured |
| --- | --- | --- |
| Stock git's push; fetch with 2 ms between zones, over git on one disk, p50 of 100 commits of git/git | 1.0 | 0.96; **1.04** while the machine became idle: 105 and 77 ms against 110 and 74. Saturated, an earlier build had 0.95; 0.97. Release 0.3.0 had 1.46; 1.27. |
| CPU of a depth-1 fetch of one commit, 500,000 files over 50,000 | 1.25 | 12 ms over 26. The smaller repository ran first, on less compiled code. Neither is cold. |
| A cold depth-1 clone with 50 ms per storage call, in one process: jgit, 3,300 objects of 9 MB | 0.7 s | 0.68 to 0.73 s in ten runs |
| Bytes of a shallow or filtered fetch over git's | 1.25 | Up to 1.02 on 23 incremental requests of django. See [shallow-fetch-deltas.md](shallow-fetch-deltas.md). |
| Their cold CPU | Below git's | Above it on 4 of those 23, by up to 3.5 times. Git's times are from an earlier run. |

A front end's first requests are in [first-requests.md](first-requests.md).

### Large trees and distant storage, at 8a132e79

One front end on 2 cores, after its warm-up, and 3 storage nodes ran with TLS on a busy machine. `DELETE /cache` preceded each cold request.

A depth-1 fetch of one commit that edits one file alternated between two imported repositories, of 50,000 files in 3,021 directories and of 500,000 in 25,521. It had 6 objects and 630 bytes.
These are medians of 100 fetches with their list of refs, in CPU milliseconds of all servers without the compiler, for two runs:

| | 50,000 files | 500,000 files | Ratio (goal 1.25) |
| --- | --- | --- | --- |
| Through the front end that made the commit | 10.6, 12.9 | 10.7, 13.4 | 1.01, 1.03 |
| Cold | 17.9, 22.3 | 25.3, 31.5 | **1.41, 1.42** |

The cold miss is the tip index, which lists every directory. The larger repository's fetch reads 2.0 MB instead of 1.0, and building the index's table takes 25% of the front end's CPU instead of 6%.
That is over half of the front end's extra time. Looking up only the changed path's trees would cost a round trip per level.

A relay then added 50 ms to each round trip between the front end and storage, but none between storage nodes. Times run from the client's first request to the last byte, for seven cold requests each:

| | Goal, s | Median (range), s | Round trips of the last request |
| --- | --- | --- | --- |
| Depth-1 clone of a generated history of 100,000 objects: 1,156 objects, 3 MB | 0.7 | 0.40 (0.39 to 0.52) | 5 |
| Depth-1 clone of a tree of 100,000 files: 105,522 objects, 13 MB | 0.7 | 0.57 (0.57 to **0.88**) | 7 |
| Depth-1 clone of django: 9,623 objects, 13 MB | | 0.75 (0.74 to 0.90) | 8 |
| Blame of django's `query.py` | 5 | 3.5 (3.4 to 3.6) | 53 |

A clone's list of refs takes two round trips before those. Without the delay, the clones took about 0.05, 0.1 and 0.1 s, and the blame 1.4 s.

### Where a fetch's time goes, at d44eecab

The `replay` scenario ran with [the manual's command](../docs/performance.md), on 6 cores for the servers and 2 for the clients. Other measurements used the machine's other cores and its disk.
These are the medians of 100 commits in ms, of packtable and of git on one disk, for three runs:

| | Push | Ratio | Fetch | Ratio |
| --- | --- | --- | --- | --- |
| git/git | 127, 124, 127; 131, 139, 136 | 0.97, 0.89, 0.94 | 95, 98, 97; 99, 97, 95 | 0.96, **1.02, 1.02** |
| jgit | 196, 185, 229; 199, 181, 229 | 0.98, **1.03**, 1.00 | 91, 84, 96; 79, 73, 89 | **1.15, 1.15, 1.08** |

A fourth run had `GIT_TRACE2_EVENT` and `GIT_TRACE_CURL`, and ratios of 1.07 and 1.08 for the fetch. These are its mean ms per fetch, of packtable and of git:

| Phase | git/git | jgit | Storage round trips at p50 |
| --- | --- | --- | --- |
| The client's start, and the handshake | 19.4; 18.9 | 18.1; 17.7 | |
| The anonymous request that gets 401 | **14.8**; 0 | **14.4**; 0 | 2 |
| The advertisement | 3.4; 8.0 | 4.3; 7.9 | 0 |
| `ls-refs` | 7.0; 8.5 | 6.9; 8.2 | 1 |
| `fetch` | 14.0; 22.7 | 13.6; 17.6 | 2 |
| The client, between the requests and after them | 50.5; 48.4 | 33.2; 32.2 | |
| All | 109.0; 106.4 | 90.5; 83.7 | |

**The request that gets 401 costs more than the whole difference.** The peer has no authentication, so git sends it no such request. It reads the name and the repository's state, since the repository could be public.
Without it, `ls-refs` would still have to look up the name. Each of the other three requests is faster than the peer's.

**Storage latency is most of the server's time.** The four requests took 37 ms in the front end, of which their own threads computed for 6. A read of metadata takes 6.4 ms here. With 10 ms between nodes, on flask, it took 23.7 ms,
so it crosses the delay twice, as [designed](follower-reads.md#design). The scenario delays every connection, also the one that would stay within a front end's zone. With 10 ms, that push and fetch took 2.2 and 2.3 times as long as git's.

About half of the advertisements also wait for as long as one read, although the access log counts none. That fits `FormatHints`, which reads its epoch again once that is a second old; it was not traced.

### Pools that 0.3.0 wrote, at d44eecab

Release 0.3.0 received a repository twice, up to 200 first-parent commits before its tip, and then 100 of those one by one. The cluster was restarted with 0.4.0 and finalized, and got a third copy in the same way.
`repository maintain --tasks compact` on one old copy took 63 s for django and 17 s for jgit, on a busy machine. All three then got the last 100 commits, with a poll and a fetch after each and a depth-1 clone after every fifth.
`DELETE /cache` preceded each request, and automatic maintenance was on. The three copies returned packs with valid checksums and equal object counts.

Cells are the access log's round trips at p50 / p90, and the median kB of chunks read, from one run. A clone's round trips include those of streaming.

| | Poll | Fetch | Push | Depth-1 clone |
| --- | --- | --- | --- | --- |
| django, written by 0.3.0 | 2 / 2; 0 | 5 / 5; 393 | 8 / 10; 1,074 | 24 / 36; 14,336 |
| After the compaction | 2 / 2; 0 | 3 / 3; 18 | 7 / 8; 96 | 11 / 12; 14,074 |
| Written by 0.4.0 | 2 / 2; 0 | 3 / 4; 19 | 7 / 8; 125 | 11 / 13; 14,428 |
| jgit, written by 0.3.0 | 2 / 2; 30 | 5 / 5; 501 | 9 / 11; 1,650 | 18 / 18; 9,484 |
| After the compaction | 2 / 2; 30 | 3 / 4; 17 | 7 / **11**; 517 | **19 / 20**; 11,805 |
| Written by 0.4.0 | 2 / 2; 30 | 3 / 3; 16 | 7 / 8; 759 | 16 / 17; 11,428 |

One compaction gives polls, fetches and pushes the medians of a new pool. It does not for jgit's depth-1 clone and the p90 of its pushes, which take three more round trips. I did not trace those.
The automatic compactions during these 100 pushes did not help the other old copy: it needs the manual one, as [the upgrade steps](../docs/upgrade.md#finalize-the-upgrade) say. Pools of formats 1 and 2 were not measured.

### Depth-1 clones

Two later changes met that goal without a new format. Round trips before streaming, at p50 / p90:

| Build | jgit | django | netty | rails |
| --- | --- | --- | --- | --- |
| The table above | 5 / 7 | 5 / 7 | 5 / 5 | 8 / 8 |
| The chunks with trees, which the header marks, in the batch of the local indexes | | 4 / 6 | | 7 / 7 |
| One lookup for the restored files of all levels | 4 / 6 | 4 / 6 | 4 / 4 | 6 / 6 |

## What stands in the way

- **A push's seventh round trip.** They are: name; state; outlines and the bases' numbers; directory pages; slices; the quorum write; the commit. Pages could move into the third only if they were keyed by ID, and
  a base that a recent push holds would still name the next base only then. A front end that knows the name takes six.
- **Merges,** which are 42% of jgit's pushes and most of rails'. Half of the trees that they are compared with are not delta bases, so they read the oldest header (100 to 300 kB), the trees' index and the trees' chunks.
  Reading those by slices took 21 round trips at p90.
- **CPU follows requests and thread wake-ups, not bytes.** A cold push makes 15 requests, and over half of its CPU is on the storage nodes, mostly for its writes.

## Next steps

[push-reads.md](push-reads.md) continues this for pushes.

1. Put the local indexes and chunks of the tip's trees into the outline, so that a merge needs no whole header.
2. Store in a commit's node the objects that it replaces. A depth-1 fetch still compares trees, and reads 1.2 to 1.6 MB.
3. A fetch that searches for a new delta reads as much, which is the p90 of a fetch from 10 behind.
4. `ObjectLoader` keeps its single reads, which use whole chunks. Delta resolution, recovery and the readers of a loaded batch call them.
5. A segment without a directory, which includes all of formats 1 to 3, gets one only when a compaction rewrites it. No compaction becomes due for that alone, and [it is worth much](#pools-that-030-wrote-at-d44eecab).
