# Large pushes in bounded memory

## Problem

A push or compaction kept its per-object arrays and parsed graph nodes on the heap, at a budget of 200 bytes per object. A front
end with 4 GiB therefore refused to import, collect or detach more than 3.2 million objects. The largest repository has 8 million.

## Options

| Option | Result |
| --- | --- |
| Arrays of over 2 MiB in mapped scratch files | Chosen. The algorithms and the stored format stay, and a small push has no file. |
| A first version of that (d46a7e6..d236083, removed in 1a90544) | It left the layout's and the compaction's arrays on the heap, and estimated 64 bytes per object, which allowed 10 million. |
| Split a large push into several segments | Not built. Deltas and the tip tree cross any split, and GC must still rewrite the segments that exist. |
| A larger share for the heap | Not built. It takes memory from the chunk cache at all times, for a rare job. |
| `PushedNode` and `PoolMatch` in scratch files too | Not built, since 16 million objects fit. They are nearly all that remains, so they are the next step. |

One weighted object count could not express what remains. The changed paths of commits were in no reservation, although they may
take 80 bytes per object. `MemoryBudget.Item` now lists each structure, and a reservation is their sum.

A mapped array is sorted by radix. A quicksort through a comparator was not timed: a client chooses the keys, so it could be quadratic.

## Live heap

`jcmd PID GC.class_histogram`, which runs a full GC, sampled a front end of a local cluster every 1 to 5 s. A shorter peak can be
missed. The histories are from `packtable-bench generate` and `git fast-import`. Figures are MB for the whole process, which
has 13 MB when it is idle. "Reserved" is the final formula's `ingest` memory, without up to 64 MB of delta bases and buffers.

| Job | Objects | Commits | Heap; cache, in MiB | Typical while storing | Peak | Reserved |
| --- | --- | --- | --- | --- | --- | --- |
| Push | 1,000,000 | 127,384 | 512; 16 | 56 to 77 | 114 | 136 |
| Push | 3,000,053 | 355,481 | 512; 16 | 97 to 132 | 208 | 197 |
| Push of only commits | 900,002 | 900,000 | 512; 16 | 135 to 152 | 233 | 236 |
| Compaction | 3,000,054 | 355,482 | 512; 16 | 28 to 46 | 120 | 135 |
| GC that rewrites the segment | 3,000,054 | 355,482 | 512; 16 | 33 to 42 | 42 | 135 |
| Compaction with a delta search | 480,024 | 64,792 | 416; 104 | | 143 | 147 |
| Detach | 3,000,053 | 355,481 | 416; 104 | 125 to 159 | 176 | 196 |
| Verify, which reserves 81 MB of other uses | 3,000,053 | 355,481 | 416; 104 | | 127 | 0 |
| Push of one commit with a million directories | 2,010,102 | 1 | 416; 104 | 77 to 101 | 200 | 130 |

From 1 to 3 million objects, the typical figure grows by about 22 bytes per object, and the reservation by 31. The history of only commits
held 135 bytes per commit once it was numbered, and reserves 148. The costs of duplicates, remapped objects, deltas by ID and
external objects are computed from their data structures, and were not measured.

## Time

`git push --mirror` of 1 million objects, alternately into two local clusters on 2 cores with a load average of 5 to 7:

| | Before | After |
| --- | --- | --- |
| Seconds | 72, 48, 44, 79 | 62, 48, 61, 74, 82 |
| CPU seconds of the front end | 74, 53, 43, 70 | 69, 54, 50, 65, 69 |
| Median of 201 pushes along a first-parent chain, in ms | 85.6 | 84.7 |

The noise is larger than any difference. The page cache held all scratch files, which it will not on a machine with 4 GiB.

A push of 240 MB onto a scratch disk of 300 MiB was refused, and the next, smaller push succeeded. A file is filled with zeros before it is
mapped, so a full disk fails a write instead of raising SIGBUS. Only the garbage collector unmaps a file, so its space is freed late.

## Wrong guesses

- The first 524,288 objects seemed to need their 200 bytes only while their arrays are on the heap, so the formula took the larger of
  the two costs. But the index and chunk writes in flight hold up to 95 MB, whatever the pack's size. The costs are now added.
- A commit was estimated at 152 bytes, and takes about 115 beyond its object and its links.
- Memory does not follow only the counts. `TreeDiffer` holds one level of a commit's directories, at about 120 bytes each, which
  is the last row of the table.

## The largest repository

Commit 7c07df7 ran once per size on 8 cores, with `memory_limit: 4GiB` and its default heap. A client made depth-1 clones during all steps
after the push, and none failed. The larger run had one storage node, for lack of disk.

| Seconds | 2 million objects | 8 million |
| --- | --- | --- |
| `git push --mirror` | 68 | 214 |
| Compaction; GC | 18; 14 | 46; 40 |
| Detach; verify | 31; 33 | 86; 80 |
| Anonymous memory at the end, MiB | 2,466 | 3,400 |
| Peak resident set, with mapped scratch files, MiB | 3,077 | 6,033 |

The machine had 32 GiB, and the limit was not enforced. One with 4 GiB would have to evict those mapped pages, and its times are unknown.
