# The stated limits under a memory cap

A limit is useful only if a request just inside it succeeds, or at least leaves the front end running. The suite showed
little of that. Only the system tests cap the heap, at 256 MiB. The front end's tests share a 2 GiB JVM and lower a limit
to see it refuse, which says nothing about memory.

So each limit was tried from both sides, by a scripted HTTPS client, against a front end with `-Xmx256m` and default
settings. That gives 85 MiB of cache and 42.7 MiB of request memory. Most accepted pushes were then cloned in full and at
depth 1, read through the API, compacted and verified. Times are from a busy 2-core machine.

## What failed

| Input, inside the limits of 153efbb | Result | Cause | Fix |
| --- | --- | --- | --- |
| `/-/raw` of a 2,000 MiB blob | `OutOfMemoryError` | Protobuf's `unsafeWrap` copies a mapped buffer to the heap. `LargeBlobTest` only fetched its blob. | The buffer is streamed, and the test reads it through the API. |
| A push that creates 370,000 refs; 250,000 passed | `OutOfMemoryError` | A command was charged only its 120 bytes on the wire. | It is charged three times that. |
| A push of 300,000 commits; 596,523 blobs and trees passed | `OutOfMemoryError` | A commit holds about 730 bytes of heap, and every object was charged the same. | Commits and tags weigh more. |
| A tar archive with a 200,000-byte file name | Still running after 55 s, and after the client left | Commons Compress shortens a name one character at a time, and encodes it each time. | Paths have at most 4,096 bytes. |
| A diff of 100 deleted and 100 added files of 700 kB | 107 s | JGit hashes each added file again for every deleted one. | Only exact renames above a budget; 4.6 s. |

The fixes are in cfc1777 and 9dfe4f0. A code review after these results found more costs with no limit at all. Their new limits
are marked (new) below.

## Results after the fixes

"Test" is **capped** for a system test, **refusal** for a test that only sees the limit refuse, and empty for none.
Most rows ran at 23b3218. These ran only at earlier commits: tree nesting, tree bytes, total size, pack size, segments,
970,000 wants, ref commands, connections, the ref log, diffs, 16 KiB of prefixes and the last row.

| Limit of a push | Test | Accepted | Refused with the reason |
| --- | --- | --- | --- |
| Blob, 2,000 MiB | Capped, at 272 MiB | 2,000 MiB; also as raw file and tar | 1 byte more |
| Commit, tree or tag, 16 MiB | Capped, far past it | 16 MiB of each; 20 such commits or 12 such trees in a push | 1 byte more |
| Tree nesting, 2,048 | | 2,048 below the root, which stock git clones | 2,049; 99,999 |
| Tag nesting, 100 (new) | Capped | 100 | 101; 50,000 |
| Tree bytes compared (new) | | 4 pushes at once of a merge of 8 trees of 16 MiB | 100,000 commits of one 15 MiB tree, after 29 s |
| Stored refs, 16 MiB (new) | | 200,000 refs; 3,000 names of 4,000 bytes | 300,000; 6,000 |
| Total size of the objects | Capped, by one delta of 128 GiB | 8 GiB + 1 MiB from a pack of 5 kB, in 92 s | 8 GiB + 17 MiB, at once |
| Parents and changed paths, 4.32 million | | 4,300 commits of 1,000 paths | 4,320 |
| Objects, 596,523 | Capped, by a false count | 596,523 | 1 more |
| Commits and their graph data (new) | Capped | 132,000; three pushes of 130,000 | 300,000; 20,000 merges with large spans |
| `max_pack_size`, set to 100 MiB | | 100 MiB; the header and trailer do not count | 33 bytes more |
| Segments of a pool, 8,192 | | 8,215 by 24 concurrent clients, with maintenance off | Every later push |

| Limit of a request | Test | Accepted | Refused or truncated |
| --- | --- | --- | --- |
| Wants and haves | Refusal | 900,000 of either | 970,000 wants |
| Ref commands | Refusal | 118,098; 3,386 names of 4,000 bytes | 131,220; 3,763 |
| `deepen-not` lines; push options | | 1,000; 128 KiB of options | 1,001; 1 byte more |
| Filter specification | Refusal | 1,024 bytes | 1,025 |
| HTTP connections | Refusal | 4,096 with TLS, in 198 MiB of anonymous memory | The next 104 |
| SSH connections; channels | | 256; 11, where the docs said 10 | The next 24; a twelfth closes the connection |
| Request line; headers | Refusal, of headers | 16,384 bytes; 16,200 | 16,385; 16,400 |
| JSON body | Refusal | 256 KiB | 1 byte more |
| Updates in one request | | 1,000 | 1,001 |
| Ref prefixes | | 100; 255 characters; 60 of 255 | 101; 256; 66 of 255 |
| Parsed commits and trees | Refusal | A commit of 8 MiB | 413 for 16 MiB |
| Ref log entries | | 4 concurrent reads of 118,098 updates | 503 for the fourth read of 14 MB of names |
| Files in a diff | Refusal | 10,000 | 10,001 |
| Hunks | | 60 files of 1 MiB | 1 byte more |
| Renames (new) | Refusal | | 4,990 equal files move: answered in 1 s |
| Archive entries | | A tar of 1,984,251 | 2,000,125; a zip of 1,984,251 |
| Archive paths (new) and link targets | Refusal, of paths | 4,096 bytes | 4,097 |
| Subject and patterns of a grant | | 255 characters; 1,000 | 256; 1,001 |
| RSA key; callback timeout | Refusal, of the key | 2,048 bits | 1,024 bits; an answer after 11 s |

## Not tried

- 256 MiB of pkt-lines, a compaction of 4 GiB and the default `max_pack_size` of 16 GiB. At this heap the request memory
  refuses first, and the pack limit was tried at a lower setting.
- 2 billion object numbers in a pool.
- Admission slots and queues, which have their own load tests (admission-control.md).

## Not fixed

The first two come from the code review and were not run. docs/architecture.md states both.

- **There is no storage quota.** A delta whose base no ref reaches is stored whole, so a pack of 2 MB can store 8 GiB.
- **A stalled upload keeps its share of the object limit.** Other large pushes to that front end get 503 meanwhile.
- An archive finds that it is over a limit only on the way. The client then sees a truncated transfer without the reason.
- A tar entry still costs the square of its path's length: 2,047 nested directories take 27 s until the refusal.
- An archive's read-ahead holds the children of up to 512 directories. With 1,000 directories of 1,999 files, it gets 413 at
  this heap.
- A repository of 200,000 refs is accepted at this heap, but its detach is refused.
- One `compact` merges at most 4,096 segments, so the pool of 8,215 still had 4,120 afterwards.
