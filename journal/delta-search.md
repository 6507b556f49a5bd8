# The server owns the encoding

## Problem

Release 0.1.0 stored the first writer's bytes forever. Forty one-line pushes from JGit gave a clone 19 times the bytes of
`git gc`, a fork could store upstream's next blob uncompressed, and a pack of 66 KB could store 105 MB.
[The storage format](../docs/storage-format.md#encoding) has the rules and the measurements. The parts were not measured apart.

## Ingest

Compressing every object again was rejected without a trial, since deflate is several times slower than inflate. The sizes
alone reveal stored blocks and gross padding, and a sample decides for entries of over 16 KiB. A smaller entry that is padded
to just under its object's size passes. It is encoded again when a large compaction finds that upstream reaches it.

Unreferenced bases were only one source of expansion. Cutting a long chain and storing a tip tree whole are two more, so all
three share `ExpansionBudget`. After GC, a dead base stays only if its dependents are over twice its size, because the base of
an ordinary edit may hold the secret that the edit removed. So a dead base that is large and compressible, or that is in
another segment, still expands its deltas in a compaction.

## The search

| Question | Choice | Reason |
| --- | --- | --- |
| One candidate base, or a window | The previous version and a window of 10 | Branches interleave, and files move. |
| Order of versions | Commit generation | My first version used object numbers, which are not chronological with several front ends. With one front end, the clone sizes differed by under 0.5%. |
| A full chain | Branch from the last branch point | A whole copy every 50 versions can outweigh the deltas between. |
| Direction | Newest whole only in a merge of the whole pool | There it is free. In a newer segment it costs a copy of each changed file, and fetches could not copy its deltas. |
| When to merge the whole pool | After growth by a quarter | The size ratio of 5 alone would leave most of a pool in forward deltas. |

The price is CPU for pools whose clients already send good deltas. Of the 16 s for flask's last 300 pushes by stock git, over
12 s fell in the hundred pushes that included one merge of the whole pool. The search uses one thread.

I guessed that a history without deltas has far more than 1 KiB per object. The first 1,931 commits of express have less, so
that import was not searched until the pool had grown by a quarter. A count of whole bytes in `SegmentRecord` would be exact.

The first version could lose data. It skipped the search while any segment was superseding, but that flag ends before the older
segments' deltas against the replacement do, and a new delta then closed a cycle. A review found it, and `CompactorTest` has
the case.

### Large deltas against a file of another name

An object of over 64 KiB is compared only with files of its own name. Its stored base was not allowed if that came later in the search's order, or if upstream no longer
reached it, so it was stored whole as far as the expansion budget went. That budget is relative to the input, so it compounded: 60 variants of a file of 3 MB took a pool
from 3 MB to 21 MB in one compaction, and to 141 MB in the next. Release 0.3.0 does the same. A regression case showed it only when an automatic compaction won a race with its GC.

Such a delta now keeps its base if every clone that has it also has the base. Otherwise the first one is stored whole, and is a candidate for the others with that base.
Dissimilar deltas against an unreachable base are still stored whole.

## Not solved: duplicates of a private sibling

| Option | Why it was not built |
| --- | --- |
| One canonical encoding per object | The entry's position in the pack still shows that it is older than the push, and its delta base follows the sibling's history. |
| New numbers for a small push's duplicates | A merge across forks would reach one object under two numbers. |
| An own entry per member under the same number | It seems sound, but must survive compaction and be inherited by forks, and a mix of two members' entries must never form a delta cycle. It changes the locator and every reader. |

## Cold pushes

A chain through the segments of recent pushes cost one round trip per header, and the prefetch gave up after three. A push now
reads the recent headers that its repository reaches in one batch, follows all chains in common rounds, and loads the parents'
trees level by level.

Sixty of flask's last 300 first-parent commits, as thin packs from git through empty stores, took a median of 15 sequential
round trips, 19 at p90 and 24 at most. The goal was 10 at p90. These commits were not counted before the change; another
sample of real commits had a median of 43. `ColdPushTest` takes 10 at every chain length up to 20.

The count includes opening the repository by name, and two round trips for a front end's first block of object numbers. That
block could be reserved beside the reads. A chain also still needs a locator page and then a data chunk in each compacted segment.
