# An independent test of the read path, refs, tokens and limits

The read path, new deltas, reference counts, limited tokens and rate limits of 0.4.0 were tested from outside, on local
clusters of 3 storage nodes and 2 front ends with 1 GiB of heap. The machine's load was 60 to 340 on 32 cores, so no
duration was measured. The drivers were throwaway scripts, and their seeds do not replay, since object IDs depend on the time.

No lost ref, unresolvable delta, stale answer or leak between forks was found. Three faults in usage and logging were, and are fixed.

## Faults

| Trigger | Effect | Fix and test |
| --- | --- | --- |
| One request whose `sub` has an unpaired surrogate, as in a name that is cut inside an emoji | `GET /usage` answered 400 on the other front ends while that report lasted. Jackson writes such a map key but does not read it. The subject could not be limited either. | `Grant` replaces it with `?`. `replacesUnpairedSurrogateInSubject` |
| A low limit and a client that pauses | At 0.01 per second, each front end admitted 3 requests every 38 s. In the simulation, a client at 5 times a limit of 0.005 was never refused. A front end forgot the demand after 32 s. | Demand decays per permitted request, if that is slower than a round. `limitOfAFewRequestsPerMinuteHoldsForASparseLoad` |
| An error that quotes the request | A limited token got a log line of 10 MB from one commit call, and a GET one of 16 kB. The log's queue is bounded only in lines. | The logged `detail` has at most 1,024 characters. `truncatesDetailForTheLogButNotForTheClient` |

The second fix has a cost: a front end writes its demand every 2 s for the time of 16 permitted requests after the last one,
which is 27 minutes at 0.01 per second.

## Git

| Test | Size | Builds and seeds |
| --- | --- | --- |
| Pairs of clients, git 2.56 or 2.39 in protocol v0 or v2, fetch from packtable and from git 2.56's `upload-pack`. Refs, shallow files and object sets are compared, and `fsck` runs. Depth, deepen, unshallow, and five filters, on pallets/flask and jqlang/jq with up to 4 forks. Between fetches come pushes, force pushes, deletions, tags, GC, compaction and detach. | 3,095 fetches, 2,348 pushes, 355 maintenance calls, 767 lazy checkouts | c043d8d (1, 2), then d87ea6d on that data before (3, 4) and after finalization (5, 6). New clusters: d87ea6d (11, 12), ad908d9 (21, 22), c6f8a77 (31, 32), c709f0a (41, 42). |
| A commit, tree or blob of a sibling or a deleted ref, as a want and through the API. The commit also as a have and a shallow ID, where the response must equal that for an unknown ID. | 629 probes | The same |
| Up to 20,000 refs per push are created, moved and deleted, with forks and hidden prefixes. Advertisements, `ls-refs` prefixes, listings, `size_bytes` and the ACKs of 1,500 haves are compared with a model and `git rev-list`. | 2.4 million updates, 1,313 comparisons | ad908d9 (23), c6f8a77 (33), c709f0a (43). One cluster went from c043d8d (24) to ad908d9 (25), back (26), and through finalization (27). |
| Shallow and filtered fetches of netty/netty; files of up to 60 MB before and after compaction | 21 and 18 fetches | c6f8a77 |
| Store simulation | 11,000 seeds | ad908d9 (7000001 to 7004000), c6f8a77 (to 7008000), 7138b85 (to 7011000) |

From c6f8a77 on, one front end had a cache of 16 MiB, the grace period was 15 s, and another client ran 241 maintenance calls
at the same time. At the end, `verify` passed on 27 pools.

Git's own server failed 15 of the fetches. There were 24 differences:

| Count | Difference | Cause |
| --- | --- | --- |
| 6 | `--unshallow` leaves a shallow ID | The [known issue](replaced-tips.md) of replaced tips; c043d8d does the same. Not each case was traced. |
| 6 | A tag is not followed | With git 2.39, protocol v0 and a deepening fetch, `git http-backend` gives the same result, and only `file://` follows the tag. Two other cases came with `--unshallow`, and seem to be replaced tips. |
| 10 | Additional reachable objects, or a lazy fetch, in a partial clone | Those that were traced were lazy fetches of a client without `ofs-delta`. One clone with `tree:2` got 21 more entries of a depth that the filter omits, probably because it wanted a tag of a tree. |
| 1 | With `tree:2`, a blob at depth 1 is omitted | The client's shallow commit has it at depth 2. The rule is that of c043d8d, and a lazy fetch gets the blob. |
| 1 | The packs for a sibling's and an unknown shallow ID differ by 16 bytes | It came a second after a push, so a compaction probably ran between the two requests. It did not recur. |

## Tokens, limits and memory

- A limited `write` or `admin` token changed no other ref through git, malformed ref names, or the ref and commit calls. It got 403
  for settings, forks, maintenance and the calls of a cluster admin. Mixed grants, a limited SSH key, invalid claims and a reused name behaved as documented.
- A limit of 10 per second admitted 100 of 600 requests in 10 s. Usage had the exact counts of requests, refusals and bytes. A block
  held on 11 forms of request, on both front ends.
- 60 polls per second and bursts of 200, from one subject or from 50, got no refusal. That was before the queue for new connections.
- Tokens in a query, in a URL or in a malformed header did not reach the log. Control characters in names forged no line.
- 150 stalled shallow clones of netty from one reader held the live heap at about 550 MB, and the front end evicted the oldest.

## Next steps

- Not tested: old and new processes at the same time, fetches over SSH, TLS, other Git clients, the merge call and LFS with a limited token, and real overload.
- Find out whether `tree:N` counts the depth below a tagged tree as git does.
- The comparison of many refs with a model found nothing, but no system test has it at this size.
