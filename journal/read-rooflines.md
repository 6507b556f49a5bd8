# Rooflines of reads, and the designs that they rule out

Packs are most of the hosting mix's CPU: about 0.9 GB per unit. Before building another cache or send path, we measured
what each could gain at most.

## Cost per byte

A small program sent or hashed 400 MB in 256 KiB pieces, with side-band framing, over loopback. Figures are the sending
thread's CPU in ms per GB: the median and range of 5 alternating passes, on a busy 2-core AMD EPYC machine with Java 25.

| Send path | Alone | With SHA-1 |
| --- | --- | --- |
| Heap array, copied to a direct buffer (ours) | 306 (253 to 365) | 751 (713 to 788) |
| Off-heap chunk, gathering write | 279 (204 to 341) | 848 (707 to 960) |
| File in the page cache, `sendfile` | 380 (316 to 403) | 1,074 (871 to 1,212) |

| Pass over the bytes | ms per GB |
| --- | --- |
| SHA-1 | 660 (635 to 678) |
| SHA-256 | 750 (677 to 845) |
| CRC-32C | 39 (33 to 42) |
| Writing a cache file, 1 pass | 431 |

## Floors

The measured column is the CPU of all 14 processes at debdf70, in the run that [depth-1-clones.md](depth-1-clones.md)
describes. It includes their idle work and JIT compilation.

| Request | Pack | Floor, ms | With a cached trailer | Measured, ms |
| --- | --- | --- | --- | --- |
| Full clone | 460 MB | 345 | 140 | 667 (650 to 700) |
| Single-branch clone | 460 MB | 345 | 140 | 707 (677 to 813) |
| Blobless clone | 217 MB | 163 | 66 | 467 (433 to 497) |
| Depth-1 clone | 58 MB | 44 | 18 | 193 (103 to 293) |

Uncached chunks add SHA-256 and a socket hop, about 1.4 s per GB. Polls and fetches move too few bytes for this floor to
matter. The store's own work in a fetch is 0.9 ms; the rest is system calls and thread wake-ups, which are about a fifth
of the front ends' CPU in the mix.

## Blobless and depth-1 clones

A warm blobless clone of git/git (117 MB) has a floor of 88 ms. On 2 cores it took 113 ms of the front end's CPU without
compilation: SHA-1 42%, `writev` 20%, the copy 7.5%, CRC-32C 4% and planning 3.5%. The goal allows 224 ms. The run that
missed it measured 193 to 270 for all processes, from the first nine blobless clones that they served.

The copy was that slow because `DigestOutputStream` writes before it hashes, so the copy took the cache misses. 26d8e1b
reverses the order. [cold-requests.md](cold-requests.md) has the result, which is within noise.

A depth-1 clone adds work that follows the fork and not the pack. With a 5 MB tip, 150 members and 8 stores, it took 24 ms in
the store: deflate 38%, inflate 20% and the tree walk 16%. Each front end repeats that for each fork. Spending the allowance
for uncompressed entries per chunk, and not per object, would save an estimated 4 ms with a 58 MB tip. It was not built,
because it would add several percent to the packs of a repository with large files.

The test machines use BBR. In an earlier profile of the mix, 3% of the front ends' CPU was under a lock in `tcp_write_xmit`,
probably for its pacing timers. On 2 cores, CUBIC was within noise of it.

## Ruled out

| Design | Measured bound |
| --- | --- |
| Off-heap chunk cache | I expected it to save the copy, 4% of the profile. It is within noise without SHA-1 and no better with it: the copy reads bytes that the hash has just loaded, and the JDK copies a direct buffer to hash it. |
| Local-disk cache with `sendfile` | 43% more CPU than the heap for a hashed pack, with two system calls per 64 KiB packet. As a second tier it must verify what it reads back, so it saves only the hop, about 0.6 s per GB, where the same memory on the heap saves 1.4 s. Beyond memory, the test machine's disk (226 MB/s) feeds two clones. A fast disk behind a slow network was not measured. |
| No chunk cache | Adds 1.4 s per GB: over half of the mix's CPU, before any re-encoding. |
| Verified ranged reads | With 1 GiB caches, reading and verifying chunks is 0.9% of the front ends' CPU. Chunks of 64 KiB did not speed up cold fetches ([store-trade-offs.md](store-trade-offs.md)). With 128 MiB, three quarters of the chunk-read samples are a pack's prefetch, mostly of chunks that it sends whole. |
| One response for identical concurrent requests | Each client still needs its own socket writes, so only SHA-1 is shared, which the trailer cache does once one request has ended. From the mix's rates we estimate that 3% of depth-1 clones overlap an identical one on their front end. |
| Resuming SHA-1 after a prefix that forks share | The pack header holds the object count, so full clones of two forks, or of two tips, differ in the first block. Depth-1 packs of consecutive tips have equal numbers of added and deleted files in 94% (rails/rails) and 91% (git/git) of the last 1,000 first-parent commits. With the changed files at random positions, the common prefix then averages 26% and 32%, and only on a front end that served the previous tip, since the JDK cannot export a digest's state. |
| A keyed MAC instead of SHA-256 for a chunk that was verified before | Poly1305 takes 55 ms per GB with this CPU's intrinsic and GMAC 329. Either helps only when a pack exceeds the cache, by at most 9% of the front ends' CPU at 128 MiB, and adds a second way to trust a chunk. |

## Bitmaps plus a tree walk

With the data of [depth-1-clones.md](depth-1-clones.md), we timed only the walk that this design adds to a fetch: the new
commits' trees, pruned by an exact bitmap of the haves. The walk had its caches of each tree's children.

| Mean of 375 fetches | Whole fetch with introduced sets | The walk alone |
| --- | --- | --- |
| First round | 2.70 ms; 12 index keys | 9.65 ms; 218 keys |
| Third round | 0.85 ms; 8 keys | 2.89 ms; 59 keys |

## 100,000 refs

A v0 advertisement of 100,000 tags (6.2 MB) takes 20 ms of CPU to encode and 0.2 ms from the cache, without the socket.
git 2.56 takes 41 ms from a sorted `packed-refs`. Each front end encodes it once per change of the repository. A cache
per ref layer would save that too, and was not built.

## TLS

[response-streaming.md](response-streaming.md) rejected BoringSSL on bulk throughput. That missed the handshakes, of
which a unit of the mix has 113. Server CPU with a P-256 certificate and AES-128-GCM, without sockets, in the last of 5
rounds of 500 handshakes; the JDK's figures were still falling:

| | JDK | BoringSSL (d5bb0fb) |
| --- | --- | --- |
| Handshake, ms | 1.25 | 0.37 |
| Encryption, ms per GB | 232 | 124 |
