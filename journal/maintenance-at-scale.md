# Maintenance and the feed with millions of repositories

## The problem

One front end swept all pools, with five calls in sequence for each and every write ID on its heap. GC was scheduled in a set in
memory that dropped tasks silently. The sweep, detach and salvage read all members of a pool in one query, which storage refuses above
about 500,000. A deleted repository left its mark, its progress and its ID reservation for ever. An idle reader of the feed made 56
reads five times a second.

## The choices

Only the chosen side of each was built, so the reasons are arguments.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does work enter the queue? | A notice in the tablet's outbox, in the write that leaves garbage. An ordinary push writes nothing more. | A write after the commit is lost in a crash. A due time in the notice gives a busy pool either one GC per time slot, or none, if each change replaces it. |
| Who runs an entry? | Whoever postpones it first | A lease per tablet: one long GC would block that tablet's other entries, and idle holders would write renewals. |
| How is the sweep divided? | 16 ranges of the chunk table, each with a claim. The store does not know the content tablets. | By pool: every slice would scan all keys, and hold all writes of its pools. The price of ranges is that a pool is visited once per range. So its write floor is limited by time, and only the range of its oldest header resumes its maintenance. |
| How are references read in pages? | Then the cells changed meanwhile are read, until one read has all of them | Pages alone miss a reference that moves to a key already read. |
| What fences a slow publisher once a progress has expired? | One cell per shard, which each expiry rewrites | A timeout would rest safety on a clock. |
| How does an idle reader learn of a change? | It puts a cell, which a front end with a change deletes | Backing off delays every event. Writing a cell after each change costs writes without a reader. |
| What does `cursor=now` do with unpublished changes? | Publishes them, for 5 s | Filtering by time loses events when clocks differ. |

## Results

Three storage nodes and two front ends on one idle machine with 32 cores, and 20,000 repositories with one push each. The commits
before and after ran alternately, three times each. Medians, with the worst run in parentheses; CPU time omits the compiler.

| | Before | After |
| --- | --- | --- |
| Reading 40,000 unpublished events | 15.4 s (15.5) | 5.7 s (6.1) |
| Its CPU time, front ends and storage | 76 s (76) | 29 s (30) |
| A wait of 5 s without events, CPU time | 0.50 s (0.54) | 0.52 s (0.57) |
| A sweep, on processes that have just started | Had not ended when each run was stopped, after 125 s in all | 3.5 s (3.7), and 1.2 requests per pool |

The first gain is from appends that 32 repositories share. **The short wait shows no gain in CPU time.** It has two full polls instead of 25, so
the cluster's other activity and the reading of metrics probably dominate; that was not measured. A wait of 30 s made at most 815
storage requests, where 56 reads every 200 ms would be 8,400.

One storage node and one front end with 2 GiB of heap each, on 8 cores of a saturated machine, in one run. The parent has 30 branches.

| Forks | 100,000 | 550,000 | 1,000,000 |
| --- | --- | --- | --- |
| Fork: CPU in ms, front end and storage | 0.57, 0.38 | 0.58, 0.55 | 0.63, 0.73 |
| Fork: kB written | 3.4 | 4.0 | 3.7 |
| Push: CPU in ms, and kB written | 4.38 (not warmed up), 1.28, 10.5 | 1.08, 0.65, 9.4 | 1.99, 1.39, 10.0 |
| Poll of forks that are read once: CPU in ms | 0.28, 0.06 | 0.25, 0.13 | 0.38, 0.34 |
| Slowest poll of an unrelated repository | 142 ms | 36 ms | 31 ms |
| Live heap of the storage node | 109 MB | 133 MB | 140 MB |

**The CPU time of a fork (1.43 times) and of a poll (2.1 times) misses the goal of 1.25 times.** The machine's load varied: a fork cost 0.41 and 0.41 ms
at 800,000. The polls at a million probably miss the storage node's caches. Neither was profiled.

| In that pool of a million forks | Time |
| --- | --- |
| Start of both processes | 4 s |
| Detach of a fork, and a compaction | 1 s each |
| GC, with four queries per member | Stopped after 190 s, when it had read about half |
| GC, with four ranges per page of members | 38 s |
| Sweep | 14 of 16 slices in about 85 s, since each reads the references of all forks |
| Verify | Stopped after about 2 minutes, at about 2,000 requests a second. It reads each fork's ref log separately. |
| `cursor=now` with a million unpublished forks | 5 s and 113,000 requests, with `has_more` |

Separate repositories with one push each, on one storage node and two front ends of that machine, reached 814,883 in the 8 minutes of one
run. Two million were not run. The live heap grew by about 160 MB, at 100,000 as at 500,000, and no poll of another repository took over 362 ms.

| Repositories | 100,000 to 200,000 | 400,000 to 500,000 | 700,000 to 800,000 |
| --- | --- | --- | --- |
| Create and push: CPU in ms, front ends and storage | 1.16, 0.77 | 1.21, 0.89 | 1.24, 0.99 |
| kB written | 12.0 | 11.4 | 17.7 |

The CPU time grew 1.16 times. The bytes varied from 8.2 to 17.7 kB between steps, so that goal is not shown.

## Tests

The simulation passed 2,200 seeds, and the short chaos run one. Unit tests caught three planted bugs: an expiry without its fence, a
search for references without its later rounds, and a deletion that keeps its ID's reservation.

## What went wrong

- Ending a scan of members at a short page saved a read, but would miss a fork that is created before its parent's repair.
- With a batch of one key, a simulated sweep deleted two chunks a second and missed the simulation's limit. A page has at least 16 keys.

## Next steps

1. Retention and `expires_at`: add a kind beside `g` in `QueueCells`, and put its entry with `PutInOutbox` in the change's own write. Do
   not apply the rule for implausible times to it, and take the time from the storage nodes.
2. A reader publishes about 7,000 events a second of different repositories, so it would not keep up with 15,000 pushes a second into as
   many forks. Each needs four reads of its pool, which the marks of one pool could share.
3. Verify should read the ref logs of a page of members together. GC holds one version per member, and `PublishedRefHistory`, which only the
   salvage of a lost ref layer uses, holds all members.
4. Each front end polls every tablet, so the idle cost is front ends times tablets, twice a minute. With hundreds of tablets, poll a share.
5. Name fences, and the reservations that a crash leaves, do not expire.
