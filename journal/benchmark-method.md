# A load generator that is cheap and still checks every answer

## Problem

Clients and servers share one 32-core machine. Stock git cannot be the load: one `git clone` of the 2-million-object
history spends about a minute in `index-pack`, and a process start alone costs 3 to 5 ms there. Yet an answer that is not
checked could be wrong, and the tips move while the load runs.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Client | pkt-lines over one blocking HttpCore connection, drained in the calling thread | Stock git, for its cost. A pooling HTTP client, because it retries and hands each buffer to another thread (not measured). |
| Expected answers | Each pushed object is unique, so a set is summarized by its count and the sum of its IDs, and summaries add up along a branch. Stock git computes the base history's once. | Asking git for each expected set: seconds per request. |
| Client state between runs | None. Commit n of a branch is a function of the seed, and the model is replayed up to the refs that the server shows. | A state file, which an interrupted run leaves stale. |
| Where pushes edit | 32 directories per branch | The whole tree. By estimate, ageing would rewrite most files of a popular fork, and git would then deflate most of the snapshot for each depth-1 clone. That would inflate the ratio. |
| Threads | Platform threads for clones, virtual threads for the rest | Virtual threads for all: one that hashes 500 MB is never preempted. |

The generator plans the whole object graph without content, then produces, hashes and deflates each path's versions in
parallel. 2 million objects take 29 s on 32 cores, JVM start included. The first parameters gave 283 packed bytes per
object at 100,000 objects; after shrinking the edits, 2 million objects gave 222, because whole objects are a smaller
share of a long history. The committed parameters give 237.

## Failures

- The first client sent `Git-Protocol: version=2` with the receive-pack advertisement. `git http-backend` then omits the
  service line. Stock git does not send the header for a push.
- JGit refuses the `unborn` argument of ls-refs, which it does not advertise. The client no longer sends it.
- `taskset --all-tasks` fails if a thread of the JVM exits while it runs, so pinning the clients is retried.
- With its default maximum heap, the clients' ZGC grew until the machine had almost no memory left. It now has a soft
  maximum of 4 GiB.

## What made measurements wrong or slow

| Symptom | Cause | Change |
| --- | --- | --- |
| A full clone took about 660 ms from packtable and from git's cache alike, whatever the server's CPU was | The client's one thread was saturated: 54% in SHA-1 (1.6 GB/s) and 38% in `read`. Buffers of 1, 16 and 128 KiB all cost 705 to 800 ms of CPU per 477 MB. | A second thread hashes. That cost about 20% more client CPU, so it is used only while the clients have idle cores. |
| Three repeats of the mix gave the same rate | Only the first searched, and the others could only lower its result | Each repeat brackets its own rate |
| The ratio of rates (6.1) was well above the ratio of CPU (4.5) | A 15 s run of git had 18 clones, 12 of them in one burst | A search run has at least 48 units |
| p99 with a node killed was 0.41 times the healthy p99 | The healthy run came first, while the caches were refilling after the previous scenario | The reference is the median of healthy runs on both sides of the faults |
| An aged pool's full clone cost 0.31 times a fresh pool's | Probably that only the aged pool's trailers were cached by earlier scenarios | Both pools' tips move before the timed clones |
| Ageing ran at 263 pushes per second with half of the cores idle, and uniform pushes at 884 | A fifteenth of the pushes go to one branch, one after another | None: spreading them would shorten the hottest branch, which is the hard case |
| JGit took 14 s to start a clone of a rails/rails fork | `WindowCursor.getBitmapIndex` looks only at the repository's own packs, not at its alternates | JGit is also measured without forks |
| JGit sent 2,000,264 objects where 2,001,283 were expected, and threw `ArrayIndexOutOfBoundsException` | It began after git's first geometric repack had written a multi-pack index with a bitmap. The exception is in JGit 7.8's reverse index for that file. | `core.multiPackIndex=false` for JGit |
| Blobless clones took 206, 204 and 151 ms, and single-branch CPU ranged from 780 to 2,120 ms | The warm-up never sent these kinds, and a run of 3 clones lasted under a second | An untimed round of each kind, then 12 clones from 4 clients, which takes git no longer |
| A killed node delayed no poll by over 0.1 s, and a paused one by 2 s | The same node had just been paused, and led no tablet | The kill hits the node that was busiest during the pause |
| Servers could not bind their ports | The machine's ephemeral ports began at 16384 | `--base-port` below that range |

With the second thread, a repeated clone of 483 MB takes 387 ms from packtable and 626 ms from git's cache. Before, on an
older commit, it took 666 and 679 ms.

## The host changes the headline more than the code does

| Commit, seed | Stolen cores | packtable's searches, units per second | git's | 1,000 units |
| --- | --- | --- | --- | --- |
| ce6bf9c, 7351 | typically 1 to 3 | 7.12, 8.30, 7.69 | 1.25, 0.85, 0.85 | 7.12 |
| 23b3218, 9283 | at most 0.2 | 10.5, 9.68, 9.68 | 1.25, 1.16 | not run |
| 064b2ec, 9283 | about 1, and up to 6 | 6.59, 6.10, 8.30 | 0.73, 0.58, 0.58 | 6.10 |

The second run was stopped for a last fix to the REST API, and the third began at once on the same repositories, which kept
the second's pushes. CPU per unit rose by about a quarter on both systems. git's poll of a small repository went from 11.3 to
15.4 ms, which more history cannot explain, so the host is the probable cause. Steal understates that: it was 0.6 cores
during the first slow search.

A step of git's search takes 48 units, which is 80 s at 0.6 per second. Its searches took 15 minutes, so the third run was
stopped after `requests`.
