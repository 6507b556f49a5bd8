# A backup reads only the changed pools

Each snapshot listed all repositories twice, read every pool, and held every manifest on its heap.

| Option | Verdict |
| --- | --- |
| Follow `/events` | A detach has no event, an event has no pool, and `has_more` hides a tablet that does not answer. Each would give a wrong snapshot. |
| `/pool-changes`, a view of the same feed without those gaps | Chosen. Whenever it cannot vouch for completeness, the command lists everything. |
| Split the snapshot's file into shared parts | Not built. The documented recovery script reads the `pool` lines, and streaming 110 MB is a small part of the time. |
| Stop checking the files of unchanged pools | Not built: the manual promises that check. The same pass finds a name that a copied repository has taken. |

| After 1,000 pushes into as many pools | Before | After |
| --- | --- | --- |
| Among 20,000, on an idle machine with `--jobs 16`; median and worst of three alternating runs | 15.1 s (15.9) | 4.6 s (4.8) |
| The cluster's CPU time for that | 34 s (36) | 6.6 s (6.8) |
| Among a million, with `-Xmx128m` and 4 jobs on a busy machine; one run | Not run | 27 s, 183 MB resident |

The million is synthetic: 999,000 generated manifests were added to a real snapshot of 1,000 pools. They share one small pack, and were in
the page cache. Real packs, or a cold disk, add the time to read the whole backup.

## Next steps

1. A large pool's manifest is now [patched](millions-of-repositories.md#backup), but is still one file that each snapshot writes again.
2. The first snapshot, `verify`, `prune` and `restore` hold an entry for every pool. Every snapshot reads all transfer records.
