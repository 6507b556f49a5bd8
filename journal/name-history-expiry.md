# Every deleted repository left two cells for ever

The [history of a name](reused-names.md) had no end, since SSH keys do not expire. It also lived in the front end, outside the store
simulation, and a check read it again after every push, because its cache was keyed by the repository's version.

| Option | Result |
| --- | --- |
| Delete old cells | An old key opens the next repository. |
| One watermark per partition | Safe, but after the first expiry every new name counts as reused. A token without `iat`, which is valid, would then open no new repository. |
| Compare the watermark at each check | It keeps rising, and would revoke a key that was added in the 5 minutes after its repository was created. |
| A watermark and a Bloom filter for each of 4,096 groups, read once when a repository takes its name (chosen) | At most 32 MiB. A full filter behaves like the plain watermark. |

From cluster version 4, the write that names a repository stores the start of that use in its record. The name is reserved by then,
so the previous repository has lost it, and a release that is still pending can count as "now" without a write.

- **Gain:** Accepting a token reads nothing, where it took one round trip after each change of the repository and on each cold front
  end. After 500 deletions and 31 days, 1,000 cells are replaced by the filters. `NameHistoryTest` counts both.
- **Cost:** A creation, fork or rename reads the history before its commit instead of after it, so it now needs that tablet. Each
  sweep reads the whole history, and makes three calls for each name that expires.
- **Why 30 days:** A restored repository keeps its tokens and keys only while its history exists, so the period must exceed the time
  in which deletions are undone. A burst of deletions therefore still leaves two cells each for 30 days.
- **A race that the move closed:** Any reader used to give a pending release its time. One that had been paused could do so before a
  later release had committed. Now only the releaser does, or a reader that has seen the name change hands after its read.
- **Simulation:** `NameGrantOperation` presents tokens from both ends of each earlier use of a name, from a clock that is wrong by the
  margin less 1 ms. The margin and the retention are thresholds of 1 to 24 s there. The default seeds found three planted
  bugs: a pending release that keeps its early time, an expiry without a watermark, and a period without the margin. They missed a
  release that skips its check of the name. So did that bug's unit test, until it used a store with empty caches.

Next: a restore of a deleted repository should keep its `name_start_micros` if nobody has had the name since.
