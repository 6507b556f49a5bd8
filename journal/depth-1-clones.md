# Depth-1 clones of forks

Ten depth-1 clones are half of the bytes of a unit of the mix, and they missed their goal: 0.32 of git's time and 0.59 of
its CPU. A profile of the mix had SHA-1 at 21% of the front ends' CPU, re-encoding at 12% and tree walks at 4%.

## Each change by itself

Eight stores shared in-memory tables in one JVM. The pool had the 58 MB tip of the generated history and 150 diverged
members. A round was 150 depth-1 clones, 375 fetches and 105 pushes, with Zipf popularity and one seed. Packs were
discarded, so there is no socket cost. Figures are from the third round, with one run per row on a busy machine.

| Build | Trailer hits of 150 | Write, CPU ms | Plan, CPU ms | Index keys in the round | Pack, MB |
| --- | --- | --- | --- | --- | --- |
| Before, two runs | 84; 85 | 38.8; 38.5 | 8.5; 9.2 | 24,700 | 57.4 |
| Young section hashed (cfd69b4) | 96 | 38.4 | 9.5 | 24,700 | 57.4 |
| Stored blocks (4e37874), children from local indexes (3fd7a26) | 91 | 31.2 | 7.9 | 15,400 | 58.2 |
| Chains followed inside a chunk (ff2cf19) | 93 | 31.2 | 8.2 | | 58.2 |
| The last, with trailers not shared | 28 | 42.7 | 6.7 | | 58.2 |

- **Shared trailers stay.** With 8 front ends they triple the hits and save 11 ms per clone, less the metadata read and
  write, which are free in memory. [store-trade-offs.md](store-trade-offs.md) found no gain with 4 front ends and packs of
  half the size.
- **Young section.** A trailer's key named every segment, and small compactions replace the newest ones all the time. I
  expected that to cost a third of the hits. It cost a tenth, and the CPU gain is within noise. 107 of the 150 clones
  repeated an earlier tip, so little is left.
- **Stored blocks** cut the samples in deflate by 60% for 1.3% more bytes. The size limit comes from the plan alone. A
  budget that prefetch threads share would use the bytes better, but the pack would then vary and miss its trailer.
- **Shorter chains.** Ending a chain at a cached entry, and following it inside its chunk, gained nothing measurable. I
  expected the second to avoid rereading chunks that a 96 MiB cache had not admitted; the encoder's reads fell only from
  310 to 293.

## Together

`bin/packtable-bench run --systems packtable --seed 2 --forks 300 --small-repositories 20 --ageing-pushes 8000` ran on 2
million objects, with 6 storage nodes and 8 front ends on 24 cores, after 42 s of warm-up. The mix ran for 12 s at 6 units
per second. Medians and ranges of 3 alternating runs:

| ms, unless stated | 4d6ca66 | debdf70 |
| --- | --- | --- |
| Mix, CPU s per unit | 2.33 (2.31 to 2.43) | 2.11 (2.10 to 2.25) |
| Mix, depth-1 first byte, p50 | 44 (43 to 49) | 27 (24 to 29) |
| Mix, full clone first byte, p50 | 42 (40 to 43) | 16 (16 to 21) |
| Depth-1 clone | 117 (102 to 140) | 96 (89 to 124) |
| The same, CPU | 173 (133 to 230) | 193 (103 to 293) |
| Single-branch clone | 632 (603 to 635) | 528 (524 to 584) |

The CPU of a single depth-1 clone is noise here: three clones take 0.3 s, during which 14 JVMs also compile code. The
full clone's first byte comes from d245c35, which locates the objects that a segment does not send instead of those that
it does.
