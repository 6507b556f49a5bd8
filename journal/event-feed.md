# The event feed

## Problem

To learn of pushes, CI would poll 40,000 ref logs. A push commits in its pool's partition, and no write covers that
partition and a feed.

## Options

Only the last was built. The costs are counts of operations per push, not measurements.

| Option | Cost | Why not |
| --- | --- | --- |
| Append the event after the commit | 1 read, 1 write | Two pushes can append in the opposite order to their commits |
| Copy the ref log into the feed before acknowledging | 3 or more reads, 1 write | Every push pays, even if nobody reads the feed |
| An outbox cell in the pool, and a registry of pools with one | none while registered | Readers poll every registered pool, and detach, deletion and the sweep must wait for the outbox |
| Mark the repository after the commit, and let readers publish | 1 read, and 1 write if unmarked | Chosen for 0.2.0 |

The chosen design needs no clock: a reader moves a mark to a claim before it reads the ref log, so a push that still finds
a mark is covered by it. Retention is by bytes, which also needs no clock, and bounds the metadata.

Its price: a push depends on a second Raft group, and a deletion must find the ref log unchanged since it published it, so
constant pushes delay it. A front end that dies between commit and mark leaves an unacknowledged change without an event
until the next one. Marking before the commit as well would close that, for a further write on every push.

## What went wrong

The first version put a derived `update` event after the ref updates of the same batch. A test of rename, push and delete
without a reader showed the wrong order. Earlier pushes are published before settings change, so the update goes first.

## 0.3.0: the mark commits with the change

The design above had three faults. Tests in `EventFeedTest` that pause an operation before each of its table calls showed each.

1. A reader read a repository's record and then its ref log. After a rename in between, a push got the former name, or no event
   if that name was under `_import/`. The log is now cut at the version at which the record was read. Reading again until both
   agree was not tried, since constant pushes could starve it.
2. "The update goes first" was a wrong guess: a push can commit between the publication and the change of settings.
3. A mark or `delete` that follows its commit can be late or lost.

Only the chosen options were built. Costs are counts of operations, not measurements.

| Option for the mark | Cost per push | Verdict |
| --- | --- | --- |
| Mark before the commit too | 1 more write | A reader cannot tell when such a mark is safe to remove. |
| Storage nodes list the partitions that changed since a version | None | It names pools and not repositories, reports maintenance, and forgets a deleted pool. |
| A cell in a per-tablet outbox, in the same Raft entry | About 150 bytes | Chosen. It removes one read, sometimes a write, and the second Raft group from a push. An idle poll grows from 32 reads to 56. |

| Option for the order of settings | Verdict |
| --- | --- |
| Require an unchanged ref log | Needs no format, so cluster version 2 uses it. Constant pushes can delay making a repository private. |
| A record in the ref log | Every reader of the log would have to skip it, and finding a push's name needs a look-ahead. |
| A pool cell whose version is the position | Chosen. Publishing first bounds it to two cells per repository. |

A restored ID and its deleted predecessor can be in different tablets. The publisher of the `create` therefore looks in all 24
outboxes for that deletion, once per restored repository. An intent in the shard would need only one tablet, but costs every
deletion a write.

A detach fills its copy with ordinary pushes, which would have been marked. It uses `Pools.withoutEvents`, and the write of the
pointer leaves a mark that names the copy.

Polling every tablet would make each page wait 15 s for any tablet without a quorum. A poll waits 3 s, and later polls skip a
tablet whose read is still running. Marks in such a tablet are not seen, so a page no longer waits for each of its repositories.
