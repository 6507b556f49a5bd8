# Load tests on 32 cores

Servers had 16 cores, and one storage node was down. Each row has several changes, so none shows one change's own gain.

| Commit | Pool | CPU s per unit of the mix | Highest rate sustained | What was found |
| --- | --- | --- | --- | --- |
| 8bceb6f | 100 forks | 3.74 at 2 units/s | not searched | Ageing cost 141 storage requests per push, because the pool's index had split into many tablets |
| a808c09 | 100 forks | 2.53 at 6 | 6, the highest tried | With transparent huge pages. 70 s after the start, the JIT compiler still took 18% of the front ends' CPU |
| 508a02c | 1,000 forks, aged | 2.50 at 5.31 | 5.31, the highest tried | Front ends took 86% of the CPU: pack SHA-1 26%, `writev` 15%, re-encoding for depth-1 clones 13%, side-band copies 9% |
| 3c58432 | the same | 2.27 at 7.09 | 7.09; 7.64 failed | Front ends share pack trailers |
| f5b0043 | the same, from a new seed | 2.20 at 6.94; 1.82 at 8.75 | 6.94, 6.94 and 8.75 | The searches began 80 s after a restart, and CPU per unit was still falling in the third. git sustained 1.25 with runs of 48 units. |
| ce6bf9c | the same, from a third seed | 2.00 at 7.12, over 1,000 units | 7.12, 8.30 and 7.69 | The lowest of them held for 1,000 units at the first attempt. No higher rate was tried for that long. |
| 4e23aca | the same, after all other scenarios | 1.85 at 7.12, over 1,000 units | 7.12, the only rate tried | Every p99 was about half as long, with 0.3 cores stolen instead of 2. |

The estimated floor is 1.1 s per unit: 1.05 GB of SHA-1 and socket writes, plus 102 small requests.

## Failures and wrong guesses

- The search first stopped at the closed-loop throughput. Both systems sustained the top of that range, so the first ratio,
  4.3, measured the search. It now starts a third higher.
- Ageing filled the disk twice: at 67,000 pushes on 8bceb6f it was stopped, and at ec3a15b it ended with 21 GB used for
  1.4 GB of live chunks. The cluster refused pushes cleanly. A restart then lost the queue of pending deletions, a major
  compaction took the 2 GB that had been freed for it, and reclamation needed space to proceed. Moving two nodes' files away
  and sweeping left 6.7 GB.
- The fault runs came directly after the overload run, at the edge of saturation. Their healthy reference exceeded the
  limits, which flatters the ratios, so the performance page gives a second reference. They should be repeated on a rested
  cluster.
- The rebased duplicate push was first repeated three times. From the second run on its commits were duplicates too, so only
  the first counts.
- To save machine time, a GC run on tmpfs shared the machine with the main cluster. It took over 8 minutes instead of the
  expected 5, 6 of them to fetch and check the survivors. Memory ran out, and the kernel killed the load generator. That cost
  8 minutes, the front ends' compiled code, and the run with 1,000 clones.
- The comparison of an aged pool with a fresh one came late in the final run. Its fresh copy used the remaining 12 GB of
  disk. Nodes refused writes and reopened their stores, and none exited. The cluster was discarded, with the push-rate,
  cold-clone, TLS and small-cache runs still to come. The comparison was repeated on 500,000 objects. It needs 30 GB free,
  or should run last.
- An emptied node took 180 s to be ready at 6dfc5f9, and 74 s at f5b0043 with more data.
- At ce6bf9c git's searches gave 1.25, 0.85 and 0.85, and the ratio of the medians was 9.0. That is not the headline. The
  hypervisor stole 2 to 5 cores during part of git's second search, which then stepped down five times. The third search
  started from there, and ended at its first failure. With 48 clones the p99 is the slowest one, so a single late first byte
  fails a run: that happened twice at 0.92, with little stolen.
- A search rewards a JVM that is still compiling. With 128 MiB caches, the servers used 11 to 12 cores in every step from 2.8
  to 3.8 units per second. The later searches gave 3.03, with other benchmarks busy on 8 neighbouring cores.
- I expected 256 clients instead of 128 to raise the push rate by filling the idle cores. It was 1,200 per second, with 5
  cores still idle and 3 stolen. The two client counts were not compared on one pool, and the idle time is not explained.
- 12 concurrent clones took JGit 75 s and 36 CPU s each, with 8 GiB of heap on 6 cores, probably in garbage collection.
  That one run was stopped and is not on the performance page.
- My timeouts for the imports and duplicate pushes of the real repositories were too short, and cut off git's last runs.
- The earlier misses of git/git's 12 clones (0.39 and, cold, 0.51 of git's time) came with 8 server cores. With 16, and the
  batched cold reads, they are 0.23 and 0.30.

## Write amplification and freed space

Three alternating runs on 50,000 objects and 200 forks. I expected the compaction changes to lower write amplification, but
the ranges overlap. Both commits free what GC deletes; the older one keeps earlier garbage for longer.

| | 6dfc5f9 | 5c9b975 |
| --- | --- | --- |
| Chunk bytes per pushed byte, 20,000 pushes | 7.75 (7.34 to 8.17) | 7.21 (6.62 to 7.37) |
| Disk bytes per pushed byte and replica | 16.5 (16.5 to 16.8) | 16.4 (16.3 to 16.7) |
| Disk before GC, for a pool of 84 MB, MB | 409 | 304 |
| Disk 16 s after the grace period, for 52 MB | 210 (210 to 216) | 209 |
