# New deltas for shallow and filtered packs

## Problem

A stored delta whose base was not in the pack usually went whole. The search of [thin-pack-deltas.md](thin-pack-deltas.md) saw
only objects that a sent commit had introduced, and never ran with a filter. Shallow and filtered packs had up to 45 times
git's bytes. A fetch into a shallow clone also walked both snapshots, whatever had changed.

## Method

41 requests per repository: clones of depth 1 to 50, 60 tags at depth 1, depth-1 updates, deepening, four filters as a clone,
a shallow clone and a fetch, and lazy fetches of blobs. Stock git 2.56 has one pack with a bitmap and a commit graph, and one
delta thread. The store has that pack as one import, on in-memory tables, with the caches of a 4 GiB front end. Its CPU excludes
the JIT compiler and sockets; git's includes the start of its processes. Cold means that every cache is empty, and is the better of
two runs. The machine was busy, so CPU ratios are good to about a third. I tuned on git/git, django and a generated history.

| Repository | Worst bytes over git's: 0.3.0 | Now | Now, fetch with `blob:limit` | Cold CPU over git's: median; requests above 1 | Repeated: median; worst |
| --- | --- | --- | --- | --- | --- |
| git/git | 45 | 1.03 | 1.57 | 0.56; 8 | 0.05; 0.28 |
| django/django | 23 | 1.06 | 2.82 | 0.40; 8 | 0.08; 0.32 |
| rails/rails (used for one rejected option) | 29 | 1.04 | 1.03 | 0.54; 7 | 0.07; 0.33 |
| eclipse-jgit/jgit (not used for tuning) | 7.0 | 1.21 | 1.39 | 0.47; 7 | 0.06; 0.33 |

## Design

- **Streaming only copies.** It hands the other entries to `EntryReencoder` by number, and defers their dependents to its next
  pass. A new delta's base is then always written or in the client's repository, so no cycle can form. Choosing all bases before
  streaming would read every chunk twice and delay the first byte. It was not built.
- **Bases are found by content, not by path.** Paths would take every tree of the pack, and a lazy fetch of blobs has none. The
  content of a re-encoded object is in memory anyway, so it gets a MinHash sketch. Each object then costs one delta, where git tries ten.
- **The cache is by object and base,** not by request. A CI fleet's next commit reuses most of the last one's work, and the
  bytes do not depend on what is cached, which the trailer cache needs.

## Each change by itself

Bytes over git's on git/git, with one part turned off:

| Request | 0.3.0 | All | No bases from the client's trees | None from the pack's whole entries | None from earlier re-encoded entries | zlib level 1, not 4 |
| --- | --- | --- | --- | --- | --- | --- |
| Depth 50 | 2.72 | 0.98 | 0.98 | 1.11 | 1.78 | 0.99 |
| 60 tags at depth 1 | 3.14 | 0.96 | 0.96 | 1.27 | 1.88 | 0.96 |
| Depth 1, 2,000 commits back | 1.17 | 1.03 | 1.03 | 1.03 | 1.06 | 1.12 |
| Depth-1 update by 20 merges | 30 | 1.03 | 32 | 1.03 | 1.03 | 1.03 |
| Deepening from 1 to 10 | 8.3 | 0.94 | 5.1 | 0.94 | 1.11 | 0.94 |
| Blobless fetch of 20 merges | 6.7 | 0.73 | 1.53 | 0.73 | 0.74 | 0.73 |
| Lazy fetch of 262 blobs | 1.19 | 1.02 | 1.02 | 1.02 | 1.06 | 1.13 |

| Change | Gain |
| --- | --- |
| A cache of its own for re-encoded entries | A repeated depth-50 clone of an old commit took 9.2 s of CPU, and takes 0.4 s. The cache admits by frequency, and a chunk is read once per object, so chunks kept the deltas out. |
| No index of the common prefix and suffix | From none to 28% of the cold CPU, 10% for depth 50. It adds up to 5% to a small pack. |
| Comparing trees instead of walking both, and `introduced` where the client has the parents | A depth-1 fetch of one commit takes 24 ms of CPU with 50,000 files and 22 ms with 500,000, on a new cluster. 0.3.0 was reported at 245 ms for the latter. With one directory of 10,000 and 100,000 files, it takes 14 and 10 ms. |
| Batches instead of one path match per commit | A cold plain fetch of 200 merges of git/git took 515 sequential round trips, and 60 with this change alone. |
| `tree:N` reads the deeper levels of the client's trees only if they can matter | 60 to 18 ms for a cold fetch of 20 merges |
| One acknowledgment before `ready` | 1 instead of 4,995 for a client with 17,000 unpushed heads, as from git |

## Cost

A depth-1 clone of jgit, 2,000 commits back, is the worst case for the search: most of its 2,646 objects are re-encoded, and few
have a similar one. Repeated, it takes 10.5 ms of CPU instead of the 6.1 ms of 0.3.0, and cold about a fifth more, for 9% fewer bytes.
Over a quarter of the repeated request is `DeltaBaseIndex.findBase`. Comparing each base only once per search gained nothing measurable.
The effect on the hosting mix, whose depth-1 clones re-encode far fewer objects, is **not measured**. Neither is that of the smaller
heap cache for chunks, 29% of the heap's caches instead of 54%. If the mix has become slower, cache the chosen bases by the plan's fingerprint.

## Failures and wrong guesses

- **Deltas between whole entries.** A generated history's depth-50 clone had 1.56 times git's bytes. I blamed the tip tree, which
  is stored whole beside the root of each older chain, and re-encoded those roots. The pack did not change: its depth reached the first
  commit, so it had no boundary and was planned as a plain clone. On real histories the option saved 0% to 5% for up to a third
  more CPU, and was removed.
- **Omitting implied acknowledgments with `wait-for-done`** broke `packtable import`, the released one too, which reads its
  tips back that way. It was on main for five minutes.
- **The first version read every file that the commit deleted** as a possible base. Now the previous version of the path comes first, and
  other bases have a budget.

## Missed goals, and next steps

1. **An incremental fetch with `blob:limit`** has up to 2.8 times git's bytes, since it gets no delta against the client's blobs, which a clone with a stricter filter lacks.
   Such deltas were [tried and reverted](filtered-delta-bases.md).
2. **Cold CPU exceeds git's for 30 of the 164 requests.** Most take under 0.4 s. Before trimming, a profile of such requests had 20% in
   JGit's delta index, 19% in inflating and 13% in sketches. A target whose previous version is known needs no sketch.
   Composing or inverting stored deltas would need no content at all.
3. **A commit that copies or restores content** still walks the client's whole snapshot, unless that content is tiny.
4. **A wide tree that is not a stored delta against the client's** is read whole, on both sides.
5. **Re-encoding does not overlap with streaming,** and reads contents on one thread. A cold depth-50 clone of git/git takes 10 s of CPU.
6. **The index of bases is not in `estimateHeapBytes`.** It and a batch each take about the pack's estimated size, up to 8 MB
   and 4 MiB. A response also keeps 30 bytes per re-encoded object.
