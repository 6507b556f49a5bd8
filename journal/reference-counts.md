# Reachability after a deletion or force push

## Problem

A request may use only the objects that its repository's refs reach, so it needs that set exactly. A snapshot stored it as one
bitmap. Once an overlay entry had dropped history, the bitmap was useless, and each new version of the repository walked every
ref. With a million refs, one deletion a second took pushes from 557 to 2.3 a second, at 2.9 s of CPU each.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Why not |
| --- | --- |
| A bitmap per range of refs | Each range reaches the default branch's history, whose numbers interleave with all others, so 500 ranges store it 500 times. A deletion reads the range's 4,096 scattered commits, on every front end. |
| Counts only outside the default branch's history | A force push of that branch needs the counts that were never kept. |
| Counts in sorted layers, merged like refs | 8 bytes for each object with two referrers, and a second merge policy |
| **Counts as bit-sliced bitmaps, a base XOR the flips since** | Most counts are 1 and cost nothing. The reachability bitmap is one more slice, so a merge stops rewriting that too. |

A request does not count the overlay's new refs. It computes what they reach from spans, and removes the replaced targets from a
copy of the flips, stopping at that set. If that drops more commits than there are refs, the walk is cheaper, and it switches.

Two things were easy to miss:

- GC can remove a commit whose deletion is still in the overlay, as in an idle fork. Its node is then gone, so the request walks
  all refs. The simulation reaches this 183 times in 1,000 seeds.
- A bitmap was recomputed at each deletion, but a wrong count would stay wrong. It could come from a commit whose `introduced`
  differs after its lost node was pushed again. So GC also walks the refs, and `verify` compares the two.

## Measurements

A local cluster of 3 storage nodes and 2 front ends on 32 shared cores, at load averages of 60 to 130. The repository has a million
pull request refs, each at its own commit. 16 clients create branches for 8 s, then do so beside one deletion a second, then mix 70%
creations, 20% deletions and 10% force pushes. The load moved the rates by a factor of 2 within a run, so ratios above 1 are noise
or the deletions' lack of a pack.

| Build | Rate beside one deletion a second, over the rate without | Rate of the mix, over that | Front-end CPU per push: plain; mix |
| --- | --- | --- | --- |
| Release 0.3.0, one round of 10 and 20 s | 0.004 | Not run | 6.2 ms; 2,874 ms beside the deletions |
| Counts, and streamed merges (4c411cd) | 0.91, 1.23, 0.87 | 1.22, 1.32, 0.82 | 7.9, 7.2, 4.9; 7.6, 6.1, 5.7 |
| The same with 2 million refs, in a heap of 1.2 GiB, at load 250 (bf443e4) | 0.66, 1.02 | 0.76, 0.90 | 18.8, 20.2; 26.8, 20.8 |
| With the two changes below (c6f8a77) | 1.13, 1.07, 1.23 | 1.27, 1.14, 1.32 | 11.6, 8.1, 7.9; 9.5, 7.2, 5.0 |

On an idle machine with 32 cores, with 300,000 refs and phases of 6 s, release 0.3.0 and 0288d09f ran alternately, three times each.
The second has all other changes since the release too.

| | 0.3.0 | 0288d09f |
| --- | --- | --- |
| Branch creations a second | 751, 860, 915 | 772, 966, 820 |
| Pushes a second in the mix | 13, 20, 18 | 867, 1,051, 855 |
| Front-end CPU of a push with its advertisement, ms | 269, 231, 227 | 57, 45, 50 |

Shortly before 0.4.0, one run on such a machine had a million refs, 128 clients without TLS, and two rounds of phases of 4 s. It took 4,710 and 4,870 branch creations a second. The rate beside one deletion a second was
0.98 and 1.01 of that, and the mix 1.00 and 1.04, for a goal of 0.8.

**The ref log was never archived.** With 2 million refs, `RefLog.archiveCells` took a quarter of the CPU, and each push wrote 0.6 to
3.5 MB. An archive required an unchanged repository record, which every merge of the overlay rewrites. So it failed, after copying a
backlog that only grew. It now requires that the last of its cells still exists. With c6f8a77 a push wrote 44 to 53 kB. That
comparison differs in size and load too. This may be why the bytes per push grow in long runs; no long run has checked it.

**Fast-forwards.** Even without dropped history, each version computed its overlay's history down to the root commit, only to show
that each new tip reaches the old one. Now the tip's parents, skip chain and newer spans show that, and the snapshot's bitmap is
extended. In memory, with 32 branches of about 100 interleaved commits and the first compiler tier only, one computation went from 791
to 137 µs, and a cold one from 48 to 14 kB. If every tip is at a depth of 64, whose span is its whole history, it gains nothing:
106 against 124 µs.

## Next steps

- Each version still copies the whole bitmap, about 1 MB for 8 million objects, and caches the copy. Callers that only test
  membership could use the base and the flips directly.
- Each merge of the overlay rewrites the record, so running pushes retry. Group commit should condition on the settings instead.
- GC walks the refs of every fork that has counts. Forks with the same snapshot could share one walk.
- The first count of an existing snapshot reads all its commits, and each front end that takes a push meanwhile starts one.
- The list of a ref log's pages is one cell, which grows without bound.
- A lookup by ID prefix without admin permission walks all visible refs once per version.
