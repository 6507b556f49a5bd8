# One stable number per object

## Problem

Bitmaps need integer positions. The first design gave each segment its own ordinals, and named outside objects by ID.
Working through compaction on paper showed what that costs: resolved positions and segment overlaps as persisted derived
data, forwarding records, and one new index cell per object per compaction.

## Options

Only the third was built. The first two were rejected by reasoning, not by measurement.

1. **Ordinals per segment.** A set is a map from segment to bitmap. Every compaction invalidates every cached bitmap and
   every other segment's resolved positions. With about 6 compaction levels, each object's index cell is written 7 times.
2. **Pool-wide numbers, with duplicates allowed.** Concurrent pushes can give one object two numbers. A pack's header
   holds the object count, and `git clone` refuses a repeated object, so the planner would need the overlaps again.
3. **Pool-wide numbers, with duplicates prevented.** A push writes its index cells and then reads the same rows, both at
   quorum. Of two pushes with a common object, at least one sees the other, and fences it in its own publishing write.

## Choice

Option 3. It costs one more index round trip per push, and a locator of 4 to 8 bytes per object in each segment. Index
cells and graph data are written once. Cached nodes, trees, bitmaps and re-encoded entries survive compaction. A rebased
fork that links 500,000 objects stores only their numbers, in its commits' bitmaps. The A-on-B, B-on-A delta cycle
between concurrent pushes cannot occur.

Numbers come from a counter, in blocks that double from 256 to 16,384 per front end. Taking the number in the publishing
write was rejected: it would make every two pushes into a pool conflict.

## Wrong guesses

- The first plan let the losing push wait for the winner. A dead front end's cells never get published, and its client
  retries the same objects at once, so waiting only adds latency. The first to publish wins.
- One sample number per competitor seemed enough to tell whether it had been published. GC can kill some of a segment's
  numbers and not others, so all are kept.
- The ref snapshot of a large push was first computed from the pool's graph, which lacks the push's own commits. Every
  test of large ref updates used existing commits. The first import of rails/rails found it.
