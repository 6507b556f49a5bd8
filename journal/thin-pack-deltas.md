# New deltas for thin packs

## Problem

Incremental fetches of git/git's forks had 1.49 times stock git's bytes. The store cuts a delta chain at 50, so every 50th
version of a tree or file is whole. git/git's root tree is 22 kB and its commits change about 100 bytes of it. The generated
history has small trees, which hid this.

The benchmark fetches only commits that it pushed. Fetching parts of the imported history was much worse, up to 20 times
git's bytes, for three more reasons:

- Objects of the tip tree are stored whole.
- A repack picks bases from any branch. If the client lacks the base, the object was sent whole.
- A base that the client has can be years old. Seven translation files had deltas of 79 to 138 kB each, in a fetch for which
  git sends 238 kB in all.

## Options

Pack sizes in kB. A range counts first-parent commits below the tip of `master`. git is `pack-objects --thin` of 2.56
without bitmaps. The last row is the mean of 300 fetches of the benchmark, on 12 forks after 400 pushes; git's figure
there is from a larger pool.

| Range | git | Before | Delta relatives | Same path | Same path, large deltas too (bc3cc0d) |
| --- | --- | --- | --- | --- | --- |
| 1 to 0 | 3.4 | 41 | 41 | 4.4 | 4.4 |
| 5 to 0 | 12 | 247 | 222 | 19 | 19 |
| 20 to 0 | 97 | 874 | 850 | 183 | 118 |
| 200 to 0 | 2,601 | 8,287 | 8,287 | 4,840 | 3,151 |
| 2,000 to 0 | 27,185 | 69,058 | 69,056 | 67,278 | 58,861 |
| 105 to 100 | 22 | 242 | 242 | 63 | 44 |
| 120 to 100 | 90 | 503 | 503 | 220 | 117 |
| 1,020 to 1,000 | 238 | 1,436 | 1,436 | 1,225 | 187 |
| Pushed commits | 32.5 | 51.0 | 32.0 | | 30.9 |

Each option first tries the base hint, which the local index keeps for an object whose chain was cut.

- **Delta relatives** took the newest object of the client among the deltas that depend on the entry, in the same chunk. I
  expected it to reverse an imported chain without reading a tree. It almost never applied: the tip tree has chunks of its
  own, and most of the large entries were not whole in the store.
- **Same path** compares the tree of the commit that introduced the object with the tree of the closest have. That is close
  to what git's name-ordered window finds, with one candidate instead of ten.
- **Large deltas too** also replaces a stored delta, if the new one is smaller.

Two options were not built. Storing the client's delta beside a whole object would cost no CPU in a fetch, but fixes only the
cut chains. Recording each object's predecessor at ingest would save the tree reads, but a predecessor is often later in the
pack, and stock git needs a thin pack's bases first.

## Cost

CPU of one fetch in ms, on in-memory tables and a busy machine, one run each. Cold means that every cache is empty.

| Range | git | Before, cold | After, cold | Before, repeated | After, repeated | Storage calls when cold |
| --- | --- | --- | --- | --- | --- | --- |
| 5 to 0 | | 22 | 47 | 5 | 5 | 20; 49 |
| 20 to 0 | 116 | 34 | 176 | 5 | 6 | 43; 189 |
| 200 to 0 | 1,062 | 112 | 952 | 14 | 14 | 181; 543 |
| 2,000 to 0 | | 233 | 2,311 | 57 | 70 | 363; 332 |

So a front end's first fetch of an imported range now costs about as much CPU as git's, and makes more serial reads. The
trade pays on a link slower than about 50 Mbit/s, or once a front end serves the range again. We take it because clients
keep these packs, and because commits that are pushed after the import arrive with good deltas and rarely need a new one.

An entry gets a new delta only if it has 2 KiB and 1/1024 of the pack's estimated size. That bounds the work, and is why
the range of 2,000 commits stays at 2.2 times git's bytes. The other ranges are at 0.8 to 2.0: smaller entries are copied, a
new or renamed file has no base, and git also computes deltas among the objects that it sends.
