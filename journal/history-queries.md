# History queries and merges

## Problem

A forge without local disks needs merge bases, path logs, blame and merges. JGit's walkers read by ID, one object at a
time: one blame made 35,000 sequential storage calls.

## Reading history

The queries walk graph nodes by number. Merge bases and counts walk from one tip until they meet the other's
reachability bitmap. A path is followed by `PathCursor`, which reads a parent's trees only down to the first unchanged level.

The first idea was to skip every commit whose introduced set lacks the file's blob, with no tree read. Reading
`TreeDiffer` showed that this is wrong: a directory that a commit has at two paths is compared with only one of its
earlier versions, so a change below the other path is missing from the set. The test is exact for entries of the root
tree, and is used only there. A merge always costs a read of its first parent's root tree. So the cost of a path log
follows the merges and the commits that touch the top-level directory, where git's Bloom filters follow the file. Closing
that gap needs a stored filter against the first parent, which is not built.

A tree names its children by ID. The number of a path's older version is looked up in the local index of the newer
version's chunk before the object index is asked. Table calls with empty caches, on pallets/flask (5,566 commits, 26,239
objects, one push, in-memory tables), opening the repository included:

| Query | Calls |
| --- | --- |
| Count of 538 commits ahead | 11 |
| Last commits of the 15 root entries | 14 |
| 100 commits of `src/flask/app.py` | 31 |
| Blame of that file | 36 |

## Matching git's diff

`bin/compare-api` compares 200 samples of each call with git 2.56. Files whose whole blame equals git's:

| Line comparison | flask | expressjs/express |
| --- | --- | --- |
| JGit's Myers, with git's line filtering, sliding and indent heuristic around it | 177 | not run to the end |
| A Myers search of our own, with git's tie-breaking | 196 | 196 |
| Also leaving out the common tail in 1 KiB blocks, as git's blame does | 200 | 199 |

The last step was found because our patches equalled `git diff -U3` but not `-U0` in 6 of the 8 remaining files. In the
one file left (14 of 18 lines), git follows a rename to another deleted file of the same name than JGit's detector does.

Merge base, counts, path log, last commit and the trees of clean merges were 200 of 200 on both repositories. All 62
merges that conflict in git conflict here too. So did 74 of 300 generated merges of short, repetitive files; the other 226
had git's tree.

Those runs shared 2 cores at a load average near 17, with only the first JIT tier, so their times are only a hint. Against
git with a commit-graph and Bloom filters, medians were about 0.7x for compare and merge, 0.7x to 1.3x for last commit and
blame, and 1.4x for the path log. The goal of 0.5x is not shown, and nothing was timed on a large repository.

A diff's cost is bounded by counting comparisons. With JGit's Myers that needed a constant hash, since JGit calls the
comparator only for lines with equal hashes. So did [the histogram algorithm of merges](histogram-cost.md).

## Merging

JGit's `ResolveMerger` was not tried: it builds an index of the whole tree, and it detects no renames, so it would merge
rename/delete and rename/rename cleanly where git reports a conflict. `TreeMerger` applies the merged side's changes to our
tree, and lists our side's changes only if a file or directory has vanished. Content is merged by JGit's `MergeAlgorithm`.
JGit's histogram diff throws on texts with a common prefix, while git's does not trim one, so both texts got sentinel lines.

JGit's rename detector alone gave a wrong tree that the samples above had missed. When two equal files swapped directories,
it paired them by directory where git pairs them by name, so the other side's edit went into the other file. `Renames` now
runs git's passes for equal content and equal names itself, and leaves only the similarity score to JGit.
Then 1,500 generated merges with moved, deleted and retyped files and directories gave no tree other than that of git
2.56. Five conflicted only here, and four only in git. One of those four renamed a link that the other side had made a
file, which is now a conflict. Two deleted one of two equal files and moved the other; one was not examined.
