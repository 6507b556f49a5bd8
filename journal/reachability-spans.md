# Reachability from Fenwick spans

## Problem

Every commit of every fork needs an exact reachability set as soon as it is pushed: for fetches, for fast-forward checks,
and to keep forks isolated.

## Options

The sizes are estimates from the layout. Only the third option was built.

1. **Bitmaps for selected commits, plus a tree walk**, as in stock git. On a table, the walk costs a round trip per tree
   level and an index lookup per object.
2. **Introduced sets, plus a full bitmap every 64 commits.** A cold request reads up to 64 nodes one after another. In an
   aged pool, forks interleave their numbers, so a branch with 13,000 pushes has 13,000 runs, or 52 KB. Storing that
   every 64 commits grows quadratically.
3. **Spans as in a Fenwick tree.** A commit at first-parent depth d stores what it reaches beyond its ancestor at d minus
   the lowest set bit of d. Any set is at most log2(n) nodes, which the first node names, so a cold request makes two
   reads. Storage is O(n log n) runs. There is no separate bitmap to schedule or rebuild.

## Choice

Option 3, with introduced sets kept beside the spans for shallow requests. Objects are numbered first parent first, so an
imported mainline commit reaches one run.

On rails/rails (992,667 objects; 123,977 commits and tags; 2 cores, in-memory tables), the tree diffs were 6.0% of the
import's CPU samples and the spans 1.2%.
