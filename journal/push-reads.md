# What a push reads

## Problem

With every front end cold, a push should take 6 round trips at p90 and read 180 kB at the median. [It took 7 to 9](ranged-reads.md), and read up to 980 kB.
In a busy repository on 96 front ends, the three nodes of the pool's index tablet were the limit. Each push read 18 index keys beside the 25 or so that it wrote, and 155 to 270 kB of chunks.

## Method

Only counts were measured, since the machine was overloaded. Cold pushes are those of `ColdRequestBenchmark`; flask was not used for tuning. Two runs of one build differ by about 10 pushes between 7 and 8 round trips.

For the busy repository, a temporary patch logged each index lookup and chunk read with its callers. The figures are of the last 25 s of one run per build, about 2,100 pushes.

```sh
bin/packtable-bench load local --workload busy --fetches 0 --polls 0 --objects 400000 --refs 5000 --writers 1000 --pushes 80 \
  --frontends 4 --frontend-mebibytes 1000 --no-tls --cluster-option=--frontend-setting=affinity=false --phases warm-up:20:1,peak:25:1
```

## Index keys

| Keys per push | a32720fa | After | Change |
| --- | --- | --- | --- |
| The lookup of all objects, from a quorum | 15.2 | 0 | `DuplicatePredictor` |
| A compaction's previous versions, from a quorum | 3.2 | Up to 0.1 | `PathHistory` tries the stored delta bases first |
| Delta bases, from one replica | 3.3 | 3.0 to 3.2 | None |
| All | 21.8 | 3.1 to 3.3 | |

The wrong guess was that each push looks up 13 bases. It looks up 3. The 9% of the pushes with over 64 objects have over half of all objects, and looked each up just before the index write read the same rows.

A push of up to 1,024 objects and 256 KiB now skips the lookup after four such lookups of its repository found no duplicate, and one duplicate ends that. **This workload has no duplicates, so it shows the best case.**
Skipping it always was rejected on paper: 12 of jgit's 44 lookups find one, each of which would discard a stored segment, and a fork that catches up with upstream sends nothing else.

## Round trips and bytes

| Change | Its own gain | Cost |
| --- | --- | --- |
| A directory lists all chain bases, if they are at most 4,096 | Of 300 pushes, jgit has 239 to 247 within 7 round trips instead of 196. A reverted or merged file's base is in the middle of a chain, which the header omitted. | 0 to 8 kB at the median |
| Up to 1,024 external bases are read as slices, in one batch | With 6,000 files of 2 kB and a cache of 16 MiB, an edit of 100 takes 8 round trips and 0.5 MB instead of 75 and 21 MB. One of 600 takes 9 and 1.5 MB instead of 52 and 70 MB. Rails' largest push reads 1.9 MB instead of 4.5. | More ranges per request. The medians do not change. |

| Cold push | Goal | jgit | django | netty | rails | flask |
| --- | --- | --- | --- | --- | --- | --- |
| Round trips at p50 / p90 | p90 of 6 | **7 / 9** | **7 / 7** | **7 / 7** | **7 / 7** | **7 / 7** |
| The same before | | 7 / 9 | 7 / 7 | 7 / 7 | 7 / 7 | 7 / 8 |
| Median kB | 180 | **380** | 120 | 136 | **965** | **352** |
| The same before | | 373 | 118 | 136 | 982 | 344 |

**The busy repository's chunk bytes did not fall:** 60 kB per push before, and 66 and 65 kB in two runs after. About half are read by compactions and merges of refs. Another 11 to 15 kB are
whole chunks that replace repeated slices, which ends once a front end has the tip tree. The slices took the bases' other whole chunks from 8 kB to 2, and single reads rose by 3.
On 96 front ends, the profiles show a fifth of the cached chunk bytes under a compaction's external bases, and nearly half under whole chunks of delta chains and single reads. The slices aim at those, but were not measured at that size.

Reserving the numbers of up to 500 objects beside the reads saved 3 of jgit's pushes a round trip. It was dropped, since a refused push would reserve them too.

## What stands in the way

- **The seventh round trip.** They are: name; state; outlines and the bases' numbers; directory pages; slices; the quorum write; the commit. Each needs the result of the one before. A front end that knows the name takes six.
  These ways around the pages were rejected on paper:

  | Option | Why not |
  | --- | --- |
  | Slices in the outline | About 34 bytes per object of the tip tree, or slices of 16 kB. Either exceeds the goal for the bytes. |
  | Pages keyed by ID, or the bases' lookup beside the state | The root tree's chain starts in a recent push, whose outline names the next base only in the third round trip. |
  | The index write beside the slices | The IDs of deltas are unknown until their bases are read. |

- **jgit's p90.** 44 pushes look up their objects, which is one round trip, and 7 of those then look up old blobs that a commit restores. 26 take 10 or more: they compare duplicates, or merge old branches.
- **Merges' bytes.** A merge on rails reads 310 kB of headers, 130 kB of the trees' index and 500 kB of their chunks. Even its cheapest tenth of the pushes reads up to 200 kB, so cheaper merges alone would not meet the goal.

## Next steps

1. Repeat the busy repository on many machines, and count its chunk bytes by caller there.
2. `DuplicateChecker` confirms the chunks of a chain one at a time: 20 of the 64 round trips of netty's slowest push. It could list them first, and confirm them in one call.
3. `TreeDiffer` looks up the old trees of each commit and level by themselves: 82 of the 110 round trips of jgit's two slowest pushes. A small push could compare a level of all its commits at once.
4. Build the trees' index from the directory's copies of the chunk records, so that a merge needs no whole header.
5. Single reads remain in the loops of a push with over 1,024 bases, of `DeltaRebaser`, of `AdoptedObjectChecker.diffTrees` and of recovery.
