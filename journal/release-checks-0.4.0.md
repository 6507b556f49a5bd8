# Release checks of 0.4.0

The checks ran first on b2a098fa, to find bugs, and again on d44eecab, the last change to the product. The second run had 16 cores of a shared machine, at a load average of up to 105.

| Check | b2a098fa | d44eecab |
| --- | --- | --- |
| 110 black-box regression cases | 105 passed. Two found bugs, two timed out, and one assumed an old default. | 108 passed and two timed out. Those passed when run by themselves. All 110 passed in a second run, seven at a time on 30 otherwise idle cores. |
| Upgrade from 0.3.0, rollback, upgrade and finalization under load | No failed request | No failed request |
| The same with 100,000 forks of one pool | No failed request, and every fork intact | Not repeated |
| The fixtures of formats 1 to 4 | Open whole | Open whole |
| The demo and a local cluster in a fresh clone; the archive's demo without a checkout | Passed | Passed |
| `bin/test` in a fresh clone, on 2 cores | Not run | Passed, in 44 minutes |
| The commands of the deployment and upgrade guides, with the archives of both releases | The upgrade's installation was broken | Passed |

## Black-box regression cases

Each case runs the real programs on a new cluster. 102 cover bugs that 0.3.0 fixed, three cover defects of 0.3.0, and five compare pack sizes with git's.

| Case | Cause | Outcome |
| --- | --- | --- |
| 30 pushes of 30 MB stay within a `memory_limit` of 1 GiB | A regression: 1,070 MiB, with [unused scratch mappings](request-budgets.md). I first suspected huge pages, but the memory map showed the files. | Fixed. It ends at 847 MiB. |
| 60 variants of a deleted file of 3 MB are not stored whole | [A bug of the delta search](delta-search.md#large-deltas-against-a-file-of-another-name), also in 0.3.0. It passed the next 21 runs, and failed each time that a compaction preceded the GC. | Fixed: 3 MB instead of 141 MB |
| Automatic GC runs after an overlapping compaction | Lost history is now retained for 7 days. | It sets `retention_period: 0s`, and keeps its limits. |
| A restore of 540 versions of a file of 16 MiB; 1,100 queued clones of 8 million objects | Both need about 3 minutes, and a case is stopped after 4. They timed out in both runs beside the other cases. | On d44eecab both passed within 183 s once the other cases had ended. On 8 cores of another machine, the restore took 193 to 208 s with b2a098fa, and 222 s with 0.3.0. |

One case passes without reaching its trigger. It kills a zone when a leader there promotes its replacement, and no leader there logged such a promotion. So it only shows that the zone can be lost after the moves.

## Upgrade under load

Three storage nodes and four front ends restarted one at a time, three times, with unchanged configuration files. `warm_up_time` was 2 s and `drain_delay` 3 s. Clients chose among the front ends whose
`/readyz` had answered at the last poll, two a second, and every error counted as a failure. After the finalization, the metadata was split into 40 tablets.

The load was light, at about 20 writes and git commands a second, but had most kinds of request. Each client compared the answers with its own model. The run also checked the event feed and each backup against that history, and ended with `verify`.

| Requests | b2a098fa | With 100,000 forks | d44eecab |
| --- | --- | --- | --- |
| `git push`, each followed by `ls-remote` | 2,907 | 2,943 | 3,352 |
| Fetches; clones | 442; 88 | 444; 88 | 497; 98 |
| Commits and ref updates through the API | 2,981 | 3,024 | 3,461 |
| Creations, forks, renames and deletions | 2,300 | 2,333 | 2,662 |
| Detaches, GCs and compactions on request | 610 | 617 | 701 |
| Backups | 22 | 1, afterwards | 17 |
| Failed requests; wrong answers | 0; 0 | 0; 0 | 0; 0 |

Force pushes and clones went to different repositories, because a clone beside a force push can fail in both releases, with or without an upgrade.

With 100,000 forks and 2 GiB of heap, a storage node was ready 9 to 14 s after each start, in either direction. The first backup took 187 s. `packtable verify` took 16 minutes, since it looks up the
pool of each repository in turn, at about 10 ms each, as 0.3.0 does.

## Installation

The upgrade guide said "install the release", and the only instructions extract the archive into `/opt/packtable`. That left the jars of both releases in `lib/cli`, and the JVM takes them in directory order. In one trial
`packtable --version` printed 0.4.0, while the store and the table of 0.3.0 came first in that order. Tests had missed it, since they start each release from its own directory.

A note in the guide would have left the trap in place, so each archive now has its own `lib/VERSION`, which `PackageTest` checks. The guide also did not say that five new configuration keys stop a front end of 0.3.0 after a rollback.

The guides' commands ran on one machine in private namespaces, as the user `packtable`, with mutual TLS, HTTPS and SSH. That machine has no systemd, so the unit files were not run.

## The fixture of format 4

It has 611 KiB. A repository's own retention is at most 10 years, so the fixture relies on a `retention_period` of 200 years. `StoredFormatTest` also passed under libfaketime, 30 years ahead and 2 years behind.

A static pack needs 256 KiB of objects. Similar text blobs became deltas of 7 KB in all. Incompressible blobs with a common prefix get no deltas, and still compress in the archive.

## Next steps

- Let `verify` take each repository's pool from the listing, or look them up in parallel.
- Run the unit files under systemd.
- Give the zone-loss case a trigger that today's moves reach.
- Repeat the upgrade under a load near the cluster's capacity, and with SSH clients.
