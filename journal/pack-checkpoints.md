# Resuming a pack's SHA-1

## Problem

SHA-1 was 0.58 of the 1.40 CPU s per GB of a cached clone's front end. The trailer cache skipped it only for an exact repeat, and its key named the newest
segments, which compactions replace all the time. Release 0.3.0 hit in 31% of the lookups of the production configuration.

## Design

The cache keeps the digest's state at several positions of a pack, each under a fingerprint of only what determines the bytes before it. A pack
resumes from the last one that is known, and checks the prefix's size and CRC-32C first. The header's object count is in the first block, so only packs with equal counts share anything.

| Question | Choice | Why |
| --- | --- | --- |
| How to export the state | Reflection on the JDK's digest, with `--add-opens` | `MessageDigest.clone` stays in one process, and a similar request rarely reaches the same front end. Only the JDK's digest has the intrinsic. A JDK that renames those fields fails every large pack with a message, and `ResumableSha1Test` too. |
| Where the checkpoints are | After each segment with 1/32 of the pack, and after its leading complete chunks | The first pass over a segment does not depend on newer ones. |
| The order of a depth-1 pack | Complete chunks first | A push omits the old versions of its files. In stored order that changes the pack at a random position. |
| A sampled CRC, or none | Not built | It would save 1% to 3% of the CPU, and remove the only check that two builds encode a plan equally. |

## Each step

On django/django, 100 consecutive first-parent commits were pushed after an import, and each was cloned once at depth 1 (12.7 MB). No clone was a repeat, so 0.3.0 skips nothing.

| Checkpoints | Share of the bytes that was not hashed, per 25 commits |
| --- | --- |
| After the complete chunks, and after each segment | 0.23, 0.45, 0.45, 0.38 |
| Also at 8 to 16 fixed positions among the complete chunks | 0.52, 0.54, 0.46, 0.39 |

In the hosting mix, one run each:

| Pool | Checkpoints | Lookups that hit | Bytes not hashed |
| --- | --- | --- | --- |
| 8 million objects, 300 forks, 5,000 pushes; saturated, and with a grace period so short that slow responses replayed | After each segment | 53% | 52% |
| 1 million objects, 100 forks, 4,000 pushes | Complete chunks first | 87% | 53% |
| 8 million objects, 300 forks, 5,000 pushes, at 2 units per second | All | 83% | 69% |

The generator's branches edit 32 directories each and add no file, which suits this design better than real commits do. Full clones mostly miss: a push changes the count, and few forks have the same.

SHA-1 was 19% of the front ends' CPU in the first run and 9% in the last. With a hit, a cached full clone took 1.14 CPU s per GB instead of 1.63:
see [streamed-packs.md](streamed-packs.md).

## A checkpoint that arrives late

The read of the shared checkpoints had a timeout of 50 ms, and at 30x on the fleet a whole poll took 54 ms at the median. So a saturated front end probably hashed packs whose checkpoints existed; the fleet did not record its hits.
A pack now starts after 50 ms, and stops hashing when the answer comes. Only tests have exercised that: on one machine the read is never late.

In the `fleet` workload with 2 million objects, 85% of the bytes of depth-1 clones were not hashed. The full clones of the largest pool had about 1,200 possible object counts, so their hits grow over the first few thousand clones.

## Next steps

1. A burst of equal clones hashes once per clone, because a checkpoint is published only when its response ends.
2. Only static packs remove the hash from the full clones of a moving repository.
