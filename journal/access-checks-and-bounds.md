# When access is checked, and what a request may cost

## Problem

The forge features had passing tests and one style review. Before the release, two more models read the code, and a third
used the release archive from the docs alone, with a front end of 256 MiB. They found about 45 bugs that 925 tests had
not. Nearly all were of three kinds.

| Kind | Examples |
| --- | --- |
| A check on one read, and the effect on a later one | A fork, a copy from `source`, protected refs during a slow upload, an SSH key during a v2 command, a token during a slow body |
| A limit on a count, where the cost follows something else | Commits counted as blobs, ref commands at their wire size, merge spans, JGit's rename matrix, the tar encoder's long names |
| A tool that succeeds with less than it was given | `for-each-ref` omits a broken ref; `fetch --prune` with a read token deletes hidden refs; a wildcard prefix protects nothing |

[limits.md](limits.md) has the measurements of the second kind.

## Access

A rule that depends on a repository's settings now runs inside the store's retry loop. Every write there is already
conditional on the repository's record, so that costs no read. A rule that depends on the caller runs again when the
request has arrived and the repository is opened. That costs a second HMAC over HTTP, and one more key read over SSH.
Neither was timed alone. An upload that has started is allowed to finish: failing a 20-minute import because its token
had a lifetime of 10 would punish the short lifetimes that we recommend.

## An imported fork's ref log

Import forks the pool's first member and pushes the difference. The log of that push named the first member's branches
and commits. In a restore, the first member is merely first in the alphabet, and may be someone's private fork.

| Option | Outcome |
| --- | --- |
| Join the pool with no refs, and copy shared tips through `source` | Rejected. The API takes 1,000 refs a call, and no ref snapshot would be shared. |
| Replace the log with one entry that creates the current refs | Rejected. That is 3.6 MB for each fork of 50,000 refs. |
| Clear the log before the rename | Chosen. The cost: salvage cannot rebuild a lost snapshot of such a fork from its log. |

## The ref log's memory

One entry can have a million updates. Reserving its parsed size would have been exact, but then a front end could accept a
push whose entry it can never serve, and every consumer would stop there. So updates are stored as bytes, which changes
nothing on the wire, and are parsed one at a time. A reader reserves the stored size, a fifth of what the push reserved.

## Commits in the memory budget

The first proposal counted a commit as 5 objects. The 8-million-object history has about a million commits, so it would
have counted as 12 million, and 4 GiB would have refused it. The 200 bytes per object already include one commit in eight.
The weight is therefore the larger of the object count, and half of it plus 4 per commit. A segment records its node count
and bytes, because a compaction that is refused only after it has been selected would be selected for ever.

## Wrong guesses

- `UnsafeByteOperations.unsafeWrap` was assumed never to copy. It copies a direct buffer, so one `GET /-/raw` of a blob larger
  than the heap ended the process.
- Netty's `shutdownGracefully` was assumed to run queued writes first. `OverloadTest` failed once on a busy machine with an
  empty response. The drain now waits for each event loop.
- A restored repository seemed to have lost a hidden ref. It was public, so git had sent no credentials.

## Left alone

| Finding | Reason |
| --- | --- |
| A small push can store up to 8 GiB, through deltas against a base that is not kept | A legitimate delta against a 2,000 MiB file at the end of a chain looks alike. This needs quotas. |
| A slow upload holds its share of the object budget | It delays only large pushes, on one front end. |
| Pool counts confirm a guessed file of a sibling | The counts are part of the interface. |
| `Parallel.map` beside `Gatherers.mapConcurrent`; the front end's use of the store's `Tasks`; three minimum secret lengths; the name `PackIndex` | Style findings with no effect on users |
