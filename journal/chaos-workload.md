# A chaos workload that looks like real use

## Problem

Release 0.1.0 passed 20 chaos seeds with 54,448 acknowledged pushes, and yet lost pushes with stock git and no fault. The
checker was sound, but the workload never reached the faulty code. Its updates had at most three refs, and the store changes
its ref encoding at 32. Its commits had one parent and no subdirectory. It never listed repositories, and never ran import,
export or a browse endpoint.

The test of the new workload is whether it finds the four known bugs of 0.1.0, so `--packtable` lets it drive any build.

## Decisions

**Large pushes go to short-lived pools.** The first plan added them to the twelve shared repositories. An estimate ruled that
out before it was built: each listing is recorded whole, so hundreds of lasting refs would add about 360 MB of history to a
seed, and each clone hashes every object. One client instead creates a fork network, loads it and usually deletes it. One
network in eight stays for the audit. The shared repositories get merges, and batches of tags that are deleted at once.

**A push of several refs is atomic.** The model then needs one step for it, and no subset of its refs. `packtable import` and
`ConcurrentTagPushTest` send such pushes with stock git.

**A repository listing is one read of each name.** It has pages, so it is no snapshot. It must still be right about each name
at some instant of the request, which is one more step in that name's existing linearization search.

**A failed import or export is excused, but a successful one is checked in full.** Under faults the commands fail with
many messages of git and of the JDK. Only an internal error or lost data counts against them. That alone would pass a command
that always fails, so the audit requires one success of each.

**A Java agent offsets the clock.** libfaketime was the other option, and was not tried. It would be one more program to
install, and the loader only warns about a missing `LD_PRELOAD` library, so the fault could silently do nothing. The agent
uses the JDK's class file API to add a constant after each read of the wall clock. It cannot make a running node's clock jump.

**The audit reads the nodes' logs.** A failure in a background task reaches no client, and one in the middle of a response
looks like a killed front end. Every line at the level ERROR fails the seed, except a node's report of its failed disk.

**A commit through REST becomes a ref update before the check.** Its ID depends on the server's clock and is lost with the
response. A pull request therefore has its own repositories and stops at its first failed write, so one request at most can
explain an unknown ID.

**A snapshot is one read of each name,** which lasts as long as the backup. That alone accepts the loss of a renamed repository,
since each of its names was absent at some instant. A second check follows renames.

**MicroRaft's "no leadership transfer state" is a stale timer.** A transfer's retry is never cancelled. If the sender is leader
again within half a second, the retry finds no transfer. `LeadershipTransferTest` reproduced the line, and `RaftTiming` now drops
a retry whose term has ended.

## What it finds in release 0.1.0

These runs had one or two faults each, and 130 to 435 acknowledged pushes.

| Bug | Symptom | Seeds |
| --- | --- | --- |
| Concurrent pushes of the same tagged commits to two forks | Internal errors in clones of a fork, after its push was acknowledged | 9 of 9 |
| Concurrent creation and deletion of many tags | Internal errors in pushes | 9 of 9 |
| A listing during a detach omits the repository | `LISTINGS_COMPLETE` | 4 of 9 |
| One node counted as two replicas | "no replica has a good copy" | 1 of 2 with the final fault: on 3 storage nodes, but not on 6 |

## What it found after the fixes

Seven seeds with all 26 faults showed none of those four. The search of the logs failed two of them.

| Logged error | Cause |
| --- | --- |
| An uncaught `StorageException` in a worker thread, after `FLIP_BITS` | The task that refreshes tablet statistics read a corrupt block, and had no handler. |
| MicroRaft's "Cannot decrement next index below match index", as `LOSE_QUORUM` ended | Likely, from the timing: a follower rejected delayed requests of an earlier term, and their sender was the leader again. The same line would also report a follower that lost acknowledged entries, so the audit does not exempt it. |

With both fixed, 20 of 20 seeds passed. A second run, on later code and beside two other scenarios, failed 5 of 20:

| Seeds | Violation | Cause and fix |
| --- | --- | --- |
| 4 | One push got 503 although a quorum existed. | A fix for a finding of the store simulation told an unconnected push to retry after any GC of its pool. It now does so only if GC removed an object that the push could use. The first run had the same code, and missed it. |
| 1 | A node logged "asynchronous task failed" after `FLIP_BITS`. | A write that waited for a failed commit logged the store's failure a second time. A failure that the store has reported is now logged once. |

A third run, with both fixes, was stopped after 391 of its 520 faults, before any history was checked.

## Wrong guesses

- The first `REUSED_ADDRESS` blocked the front ends' links to the third node. It lost data in only 1 of 7 seeds. In the three
  that were inspected, none of its 27 pushes was acknowledged during the fault, probably because the block also hid the
  third node's Raft leaders. A full disk refuses content and keeps the leaders reachable: 8 of 9 pushes were then acknowledged
  with one copy.
- The second version waited for the full node to become ready, which such a node never does. It now waits until it is alive.
- "Deletion of the current branch prohibited" looked like a bug. A new repository's default branch now follows its first
  push, so the workload sets it explicitly.
- A check of an unfinished history reported a repository that vanished. It had been renamed, and the model applied a rename
  only once its target had been listed, which the audit does. It now applies every acknowledged rename.
- One of 50 rounds of concurrent tag pushes got a 503 while the machine read 50 GB from disk in 4 minutes. The likely cause
  was the test script beside it, whose 18 `grep` processes each held a million patterns. Without it, 50 of 50 passed.
