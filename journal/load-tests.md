# Load tests on 32 cores

Servers had 16 cores, and one storage node was down. Each row has several changes, so none shows one change's own gain.

| Commit | Pool | CPU s per unit of the mix | Highest rate sustained | What was found |
| --- | --- | --- | --- | --- |
| 8bceb6f | 100 forks | 3.74 at 2 units/s | not searched | Ageing cost 141 storage requests per push, because the pool's index had split into many tablets |
| a808c09 | 100 forks | 2.53 at 6 | 6, the highest tried | With transparent huge pages. 70 s after the start, the JIT compiler still took 18% of the front ends' CPU |
| 508a02c | 1,000 forks, aged | 2.50 at 5.31 | 5.31, the highest tried | Front ends took 86% of the CPU: pack SHA-1 26%, `writev` 15%, re-encoding for depth-1 clones 13%, side-band copies 9% |
| 3c58432 | the same | 2.27 at 7.09 | 7.09; 7.64 failed | Front ends share pack trailers |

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

No test used more than one machine, because the 260-process run on one machine, which would have to raise the question, has
not been made.
