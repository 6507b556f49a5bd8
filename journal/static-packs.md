# Static packs

## Problem

Packs are most of a front end's CPU time and nearly all of its bytes, and a CI fleet clones the same history again and again. git can download part of a clone from
URLs (`packfile-uris`), which a proxy can cache. That needs a pack whose bytes are the same on every front end, for every range, without doubling the storage.

## What git requires

Read in `fetch-pack.c`, `http-fetch.c` and `http.c`, and checked with git 2.39.5 and 2.56.0.

| Fact | Consequence |
| --- | --- |
| The line's hash must equal what `index-pack` prints. | The trailer is known before the offer, so a pack is built ahead. |
| The inline pack is indexed first. | It cannot have deltas against the static pack. |
| URLs are indexed with `--fix-thin`, which appends bases and so changes the hash. | A static pack cannot be thin either. The first design had layers, each thin against the previous one; this ended it. |
| `packfile-uris` precedes `packfile`, and only then can keep-alives start without `sideband-all`. | The pack is chosen before the request queues, from the wants' bitmap alone. `sideband-all` is not needed. |
| With `fetch.fsckObjects`, git checks objects but not links, and collects missing `.gitmodules` blobs only from the inline pack. | One URL per response, so that no tree of one download needs a blob of a later one. |
| git sends no credentials, and does not retry. | A signature in the query; every refusal fails a clone. |
| `git fetch` 2.56, unlike `git clone`, leaves a `.keep` file beside the inline pack. | Documented. A server cannot avoid it. |

## Options

Only the last was built. The others were rejected by reasoning, so they have no measurements.

| Option | Why not |
| --- | --- |
| Store the pack as a copy | Doubles the storage for each variant. It would outlive compactions, which is its one advantage. |
| Run the streamer again for each request, from a stored bitmap | A range needs the offsets of all earlier bases. The bytes would depend on zlib and on the release, so a rolling upgrade could change a cached URL. |
| Only copy stored entries, and leave a delta without its base to the inline pack | A pool with pull request refs has bases on those refs, and each one would take its whole chain inline, for every clone. |
| **Record the streamer's output as ranges of chunks, plus literals** | Chosen. A reader has no pack logic. |

The recorder is the streamer's output stream. `PackOutput` tells it which writes come from the current chunk, and all other bytes become literals.

Further decisions:

- **A pack pins no segment.** Pinning would be a second copy after each large compaction, and would keep erased objects. The grace period already covers a download.
- **Access is checked by tip IDs**, not by object numbers, so a URL survives a detach.
- **Forks share the file name, not the URL.** With upstream's URL, a fork's clones would fail when upstream is deleted, made private or rate-limited, would be charged
  to upstream, and would go on working after the fork was made private. A cache keyed by the file name still holds one copy.
- **Builds follow demand.** Automatic compaction builds nothing, so a cluster without such clients pays only in `compact` on request.
- **Three nested packs** instead of one, because single-branch clones and deleted branches would otherwise get none.

## Measurements

One machine with a load average of 30 to 40, 8 shared cores, 3 storage nodes, 2 front ends, plain HTTP, and nginx 1.31 with the manual's configuration. The client is
`git -c fetch.uriProtocols=http clone --bare`, version 2.56. Sizes are those of the client's packs, and nginx logged a hit for each repeated URL.

| Clone | Static, MB | Inline, MB | Static share |
| --- | --- | --- | --- |
| django/django, branches and tags, after `compact` | 292.1 | 0.7 | 99.8% |
| After 10; 100; 300 further pushes | 292.1 | 0.9; 2.0; 4.4 | 99.7%; 99.3%; 98.5% |
| `--single-branch`, after those | 237.0 | 4.7 | 98.1% |
| A new fork, from the same cache entry | 292.1 | 4.4 | 98.5% |
| `--single-branch` of a fork that is 3,000 commits behind: first clone; second | 0; 213.5 | 213.5; 0.003 | 0%; 100% |
| rails/rails, with 54,614 hidden pull request refs | 311.9 | 6.3 | 98.0% |
| `--single-branch` | 259.8 | 0.02 | 100% |
| Generated: 20,000 commits with 200 MB of binary files | 255.8 | 0 | 100% |
| After 300 further pushes, and from a fork | 255.8 | 6.1 | 97.7% |

| Pool | Packs | Their size, MB | Stored for them, MB | `compact` with the builds |
| --- | --- | --- | --- | --- |
| django | 2 | 529 | 1.2 | 11 s |
| rails | 2 | 572 | 7.6 | 9 s |
| Generated | 1 | 256 | 0.25 | Not timed |

Requests by curl to a front end, alternating. Each cell has the median wall time and the CPU time of all five nodes without the compiler threads, in seconds: of 5 runs with
warm caches, and of 3 after `DELETE /cache`. Wall times varied by about a third.

| Request | django, warm | django, cold | rails, warm | rails, cold | Generated, warm | Generated, cold |
| --- | --- | --- | --- | --- | --- | --- |
| Inline clone | 0.22, 0.17 | 0.27, 0.48 | 0.27, 0.24 | 0.42, 0.86 | 0.17, 0.14 | 0.14, 0.42 |
| GET of the static pack | 0.22, 0.23 | 0.30, 0.53 | 0.23, 0.32 | 0.32, 0.79 | 0.15, 0.16 | 0.21, 0.46 |
| Response with the URL | 0.03, 0.02 | 0.39, 0.50 | 0.08, 0.09 | 0.75, 1.24 | 0.01, 0.01 | 0.17, 0.29 |
| Range of 1 MiB | 0.005, 0.01 | 0.02, 0.03 | 0.007, 0.01 | 0.06, 0.08 | 0.005, 0.01 | 0.03, 0.03 |

With a cache hit, a warm cluster spends 7% to 38% of an inline clone's CPU time, and sends 2% of its bytes.

Two guesses were wrong:

- A GET was expected to be cheaper than an inline clone, since it neither plans nor hashes. It takes up to a third more CPU time when warm. This was not profiled. An inline clone
  has a cached trailer too, and its chunked response is written by the request's own thread, while one with a `Content-Length` goes through the event loop.
- The response with the URL was expected to be cheap always. On a cold front end it can cost more than the whole inline clone, although it is small. Nearly each of its entries
  is a delta whose base is in the static pack, and is re-encoded. The results are cached.

A download of 256 MB at 6 MB/s, through a front end with empty caches, had the right hash although `gc` and `compact` rewrote its pool meanwhile.

## Next steps

- Use `DirectChunkWriter` for responses with a `Content-Length`.
- A GET does not call `ChunkStore.prepareRead`, so its chunks enter a full cache only if inline clones bring them there.
- A download that outlasts the grace period after a compaction is cut off. Continuing from a rebuilt pack with the same hash would save some.
- In the pack of all branches, one deleted branch ends the URL. Leaving small branches inline would make that pack last longer in a busy repository.
- Measure with TLS, and with a pool of many gigabytes.
- [A later test](tests-of-undo-and-static-packs.md) has chaos runs with static clones, and further steps.
