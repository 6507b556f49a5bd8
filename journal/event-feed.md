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
| Mark the repository after the commit, and let readers publish | 1 read, and 1 write if unmarked | Chosen |

The chosen design needs no clock: a reader moves a mark to a claim before it reads the ref log, so a push that still finds
a mark is covered by it. Retention is by bytes, which also needs no clock, and bounds the metadata.

Its price: a push depends on a second Raft group, and a deletion must find the ref log unchanged since it published it, so
constant pushes delay it. A front end that dies between commit and mark leaves an unacknowledged change without an event
until the next one. Marking before the commit as well would close that, for a further write on every push.

## What went wrong

The first version put a derived `update` event after the ref updates of the same batch. A test of rename, push and delete
without a reader showed the wrong order. Earlier pushes are published before settings change, so the update goes first.
