# A merge is git's, or it is a conflict

## Problem

Release 0.2.0 put a change into the wrong one of two similar renamed files, lost files after criss-cross merges, and merged
cleanly where a limit had skipped rename detection or a file had `merge=binary`. Of seeds 0 to 3,999 of `MergeDifferentialTest`,
47 were clean with a result other than that of git 2.56.

## Options

Only the chosen options were built. The others were rejected from reading git's source.

| Cause | Chosen | Rejected |
| --- | --- | --- |
| JGit scores in whole percents, and hashes a file again for each pair | Git's score, from one streamed signature per file. This removes the limit of 1 MiB per file. | |
| Git's merge pairs only the deleted files that matter to the other side | The same selection | |
| Git's merge visits the directories that one side changed in the order of a hash table, which decides ties | A tie is a conflict | Reproducing the order, which is an accident of the implementation |
| Git guesses directory renames to select among files of one name | A conflict, unless the similarity pass selects the same file | Reproducing the guess, whose ties also follow a hash table |
| Merge bases conflict | A conflict, unless it is in content only and both sides have the same file | Writing git's conflict markers into the merged base |

## Results

The changes were measured together. The table in `MergeDifferentialTest` isolates the limits, the attribute and a tie. Its case
of two similar files was meant to fail on 0.2.0 too, but passes there.

| Sample | Clean in git 2.56 | Same tree | Wrong |
| --- | --- | --- | --- |
| Seeds 0 to 19,999 (`-Dmerge.firstSeed`, `-Dmerge.seedCount`) | 12,667 | 11,068 | 0 |
| 1,000 random merges of git/git | 874 | 870 | 0 |
| 1,000 of rails/rails | 974 | 974 | 0 |
| 1,000 of redis/redis | 956 | 956 | 0 |
| All 591 of django/django | 575 | 575 | 0 |

The real merges were compared with `git --attr-source=OURS merge-tree`. The four that conflict only here have several merge
bases. The generator is full of ties and conflicting bases, so 13% of its clean merges are conflicts here. Git itself aborted
with a `BUG` message on two seeds, which count as conflicts.

## Blame and log

Git ends a Myers search after 256 or more edits from each end, and splits at the farthest point. Ours always finished, so it
matched other lines. Of the 100 most edited files of django and of redis, 12 blames differed, by up to 209 lines. None does now.

Git does not know in advance which commits a range excludes. A parent that its walk by commit time has not yet marked still
simplifies a merge, while `CommitLog` tested the complete excluded set. It now walks the excluded commits too, which costs a graph
node for each that is newer than the last included commit. Of 800 logs with `exclude` and `path` on the same repositories,
one differed. None does now.
