# Mechanisms of the store in 0.4.0

The rules and constants behind [the architecture](../docs/architecture.md) and [the storage format](../docs/storage-format.md), as of commit 510cc14b. The code has the current values.

## Memory of a push

An array of over 2 MiB is in a scratch file, and so are the graph nodes beyond the first 512 KiB. A push reserves the sum of
these from the `ingest` memory, which is half of the heap. If the sum exceeds that, the push is refused, and `packtable import`
splits it.

| Each | Bytes of heap |
| --- | --- |
| Object | 200 for the first 524,288, and then 12 |
| New commit or tag | 700 for the first 8,192, and then 128 |
| Parent or changed path of a commit | 4 |
| Object that the largest commit adds | 24, and up to 192 more for a directory |
| Object that the pool already has | 16 |
| Delta that names its base by ID, which git avoids for a base in the pack | 96 |
| Object outside the pack that it refers to | 320, and 160 more for a delta base |

| `memory_limit` | One push, if an eighth of its objects are commits | One compaction |
| --- | --- | --- |
| 2 GiB | 6.8 million objects | 18 million objects |
| 4 GiB | 16.8 million objects | 45 million objects |

A compaction reserves only for its objects and their delta bases in other segments. It skips the delta search if the commits
do not fit too. GC rewrites a larger segment in parts, without a delta search. A detach is split into pushes that fit, each of at least one commit.
If the scratch disk is full, the request is refused and can be retried.

## Limits of a push

| Limit | Value |
| --- | --- |
| Blob | 2,000 MiB |
| Commit, tree or tag | 16 MiB |
| Nesting of trees; of tags | 2,048 levels; 100 |
| Tree bytes that the connectivity check reads | 8 GiB plus 16 times the pushed trees |
| Stored refs of a repository, at 40 bytes (52 for SHA-256) plus the name each | A quarter of the front end's heap, and at most 512 MiB: about 4 million refs with 4 GiB of memory. Past it, no ref can be created. Deleted refs count until their layer is merged. |
| Total size of the objects | 8 GiB plus 1,000 times the pack size |
| Parents and changed paths, over all commits | 20 per object, plus 16 million (fewer with a heap under 1 GiB) |
| Objects | What fits [half of the front end's heap](../docs/limits.md#memory-of-a-push), and at most 100 million |
| Object numbers that a pool can ever use | 2 billion. After three quarters, a busy repository or a pool's only member is detached in the background, if it reaches under half as many. Any other is detached by the first push that finds none left, which gets a retryable error. |

A repository can have a `max_size_bytes`. The forge must limit the rate of its users' requests.

Object IDs are [SHA-1 or SHA-256](../docs/object-formats.md). Pushed objects must pass [the object checks](../docs/git-protocol.md#object-checks). [Git protocol](../docs/git-protocol.md) has the limits of a request.

## What a cold request reads

A fetch or push first reads, in one batch, the repository's recent segment headers that the front end lacks. Until the front end has needed all of the pool's oldest header, an incremental fetch or thin push reads
only their [prefixes](../docs/storage-format.md#header-prefixes). A thin push reads its delta bases as [slices](../docs/storage-format.md#entry-directory), and reconstructs the other trees that it replaces from its own. If the overlay has the
default branch and the pool has no other member's objects, a request for that branch needs no ref layer.

A tree walk, a merge and a push without delta bases read the *tip index*: the local indexes of the stored tip tree and of the segments since. It gives the numbers
and locations of most current objects, so neither the object index nor a locator is needed for them. A push reads up to 1 MiB of it, and a walk
up to an eighth of the heap's cache. Of a larger one, they read the part that lists trees. A long walk of history loads the preceding graph pages, and each level of its path for all their commits at once.

## The main classes

To read the store, start at `TableRepositoryStore`, which wires it, and go on to `FetchPlanner` and `PushProcessor`.
`PoolCell` is the schema of a pool's metadata. The store takes time, random numbers, threads and the sizes in `Threshold`
from `StoreRuntime`, so that [a simulation](../docs/simulation.md) can replace them. Its other limits are constants.

| Class | Job |
| --- | --- |
| `StoreServices` | The tables' clients, caches and runtime of one process. Classes get them as constructor arguments, never from a pool. |
| `PoolSnapshot` | A value: a pool's ID and manifest, from one linearizable read |
| `ObjectLoader` | Reads the objects of a snapshot in batches, and continues in a newer one after a compaction |
| `TreeWalker` | Walks and compares stored trees, on object numbers |
| `TreeLevels` | The level-by-level traversal of `TreeWalker`, and of the trees of a push or compaction, which have no numbers yet |
| `PoolWrite`, `PoolTransaction` | One conditional write; the loop that retries it, backs off and pauses conflicting pushes |
| Package `recovery` | Verify, repair and salvage |

## Fetch

1. One linearizable read returns the repository's record, its ref overlay, the control cell and the segments that the cached
   manifest lacks. Requests that arrive during a read of their repository share the next one.
2. Wants, haves and shallow IDs become numbers, through the refs or one batched index lookup. Negotiation asks a quorum
   in one round trip, since one replica can lack the newest haves. A number outside the
   repository's own reachability bitmap is unknown, whatever the pool holds.
3. The response is reachable(wants) minus reachable(haves). Any commit's bitmap is the union of O(log n) stored spans,
   from the moment it is pushed. Only shallow boundaries, `tree:N` filters, refs to trees and new deltas read trees.
4. Chunks are prefetched, verified and copied in runs, with each base before its deltas. A delta whose base the client will lack, and a
   thin pack's large entry, then [get a new delta](../docs/git-protocol.md#packs) against the most similar object of the pack or the client. The trailer's
   The trailer's hash resumes from the longest prefix that an earlier pack had too, on any front end if the pack is large. Small re-encoded objects of
   the newest segments are sent uncompressed.

A pack's size decides how its chunks are read and cached. The sizes are those of a front end with 4 GiB.

| Pack | Reads | Cache |
| --- | --- | --- |
| Up to 10 MB | Batches of about 600 KiB | On the heap and outside it |
| A larger depth-1 clone, up to half of the cache | Batches that grow to one [run](../docs/storage-format.md#runs) of 4 MiB, with 12 MiB of read-ahead in reused arrays | Only outside the heap, where a chunk replaces one that is used less often |
| Any other | The same | Only outside the heap, in the space of chunks that are used at least 1.5 times less often. It replaces none that a request of the other two rows has read there in the last 2 minutes. |

A batch with a chunk of which the pack has under half of the entries is cached like a small pack.

A pack's header has its object count, so only packs with equal counts can share a prefix: clones of forks with equally many objects, and
depth-1 clones of commits that add and delete equally many files. A depth-1 pack sends a segment's completely selected chunks first, since most commits leave
that set as it is. `packtable_trailer_bytes_total` counts the bytes that were skipped (`result="hit"`) and hashed.

A client that asks for it gets most of a full clone as a [static pack](../docs/static-packs.md): the recorded output of step 4, stored as ranges of chunks.

## Push

1. The pack is spooled. Entries are found, resolved, hashed and checked against the fsck rules, in parallel.
2. Every ID is looked up; a large push scans the pool's local indexes instead. A duplicate is compared with a verified
   stored copy that is confirmed on a quorum, and is then linked. If the content differs, the push is refused. If no good
   copy is left, the pushed one replaces it. A small push leaves the lookup to step 5, and starts over if that finds a
   duplicate.
3. Each new commit's tree is compared with its parents' trees. Every object that this finds must be in the pack or
   reachable from this repository. The fast-forward check, the size limit and the pre-receive callback follow.
   Objects that no accepted ref reaches are dropped.
4. New objects get numbers, and in a SHA-1 pool pass collision detection. Their chunks and index cells are written to a quorum.
5. The index write returns the other cells of its rows. Of two pushes that share a new object, at least one sees the other.
   It fences the other when it publishes, and the loser repeats from step 2. So an object has one number, and no pack holds
   it twice.
6. A last check resolves the number of each new ref to its object ID. Then one conditional write publishes the segment,
   updates the refs and appends to the ref log. The same write marks the repository for
   [the event feed](../docs/events.md).

Steps 2 to 6 are one attempt on one snapshot of the pool. After any conflict other than a changed ref, the server makes
another attempt, which reuses the stored objects if their numbers are still valid.

### Group commit

A front end runs the writes of steps 4 to 6 for two pushes or batches per pool at once, forks included. A push that finds both busy
encodes its objects, and joins the next batch. A batch needs cluster version 4, and takes pushes of up to 32 refs, 1,024 objects and 256 KiB. It is
full at 256 pushes, 2,048 objects or 1 MiB.

| Condition | Result |
| --- | --- |
| More than 3 other front ends have pushed into the pool within a second | The commits of this one are 5 ms apart for each further front end, up to 200 ms. The pool then gets about 200 a second. |
| A batch has 24 pushes | It starts beside up to seven other writers, once that interval has passed. |
| A batch is full, or has waited for 200 ms | It starts beside up to three other writers. |
| A full batch has waited for 1 s | New pushes into the pool are refused. Those that wait are refused after 10 s. |

1. One index write covers all new objects. A push that has one in common with another writer leaves the batch. It looks its objects up, and joins another.
2. The objects are stored as one segment, beside step 1 unless a push has left the previous batch. If one leaves this batch, the segment is stored again without it.
3. One metadata entry publishes the segment, and then applies each push's refs, log record and event mark under that push's own
   conditions and version.

| What fails | Result |
| --- | --- |
| The conditions of one push | Only that push retries or is rejected. Its objects are in the segment, no ref reaches them, and GC is marked as due. |
| The conditions of the segment: GC, a sweep or a competitor came first | Every push joins another batch. |
| A table call | Every push is refused, or gets an unknown outcome if the entry may have been applied. |

Object numbers come from blocks that each front end takes with an atomic increment, beside a push's first read. The first block has
256 spare numbers, and later ones double up to 16,384.

## Maintenance

| Task | When | What |
| --- | --- | --- |
| Compaction | After about 32 pushes into a pool | Merges a segment once the newer ones total 5 times its size. Copies entries from verified chunks, and hashes those that it re-encodes. Searches for deltas along each path's history. Groups objects by repository, type and delta chain, and limits chains to 100. A compaction of at least 1/32 of the pool hashes every object again, and keeps upstream's tip tree together, with no delta against older objects. Small compactions go on during a large one. |
| Ref layer merge | When an overlay exceeds 32 refs, within a second of a deletion or force push, or before a fork | Moves the overlay into a snapshot layer, and updates the [reference counts](../docs/storage-format.md#reference-counts) by the change. Large layers are merged separately, as a stream. |
| GC | One grace period after a ref loses history, and after a [retention](../docs/undo.md) ends | Marks from every member and from [what is retained](../docs/storage-format.md#retention), publishes the rest as candidates, marks again, and declares dead the candidates that no push or fork has excluded and no running pre-receive callback needs. Rewrites segments with over 10% garbage, or with any on request. |
| Sweep | Every sweep interval | Fences writers that began before the previous sweep, and deletes the cells that nothing refers to. Finishes the maintenance of a front end that has failed, and [expires](../docs/capacity.md#what-a-deleted-repository-leaves) what deleted repositories have left. |
| Verify | On request | Repairs every replica, hashes every object, and checks that each member can read all that its graph data reaches |
| Detach | On request | Copies a fork into a pool of its own. If its front end dies, the sweep completes the move or deletes the copy. The old pool retains the fork for [salvage](../docs/runbook.md#salvage) until every replica has the copy, which the detach and then each sweep checks, or until GC on request. |
| Index rebuild | At a pool's first push after an index tablet was recovered | Fences running pushes and writes the lost index cells, so that no object gets a second number |
| Salvage | By [an operator](../docs/runbook.md#salvage), after data loss | Moves back or deletes the refs that reach a lost object, then runs GC |

From cluster version 4, the write that leaves garbage also puts its pool into a durable GC queue. Each front end reads the queue's
part in every metadata tablet twice a minute, or twice per grace period if that is shorter. It claims due pools by postponing
them, so another front end takes over if it fails. The same read finds the timers that expire and purge repositories. Before version 4, GC is scheduled in the memory of the front end that took the request.

The sweep has 16 slices, which front ends claim one at a time; before version 4 it has one. A slice scans its part of the chunk
keys, and reads a pool once per page of keys in which it occurs. It does more only for a pool with unfinished work, or with chunks that
belong to no segment. It pauses while the garbage that waits for its grace period takes 1/32 of the heap.

GC and the sweep delete nothing in a pool whose refs reach an object that it does not hold, and raise
[an alert](../docs/runbook.md#a-pool-is-inconsistent). No maintenance touches a pool that has cells of a later release.

Chunks of a replaced segment are deleted after the grace period. Pushes are delayed when a pool has over 4,096 segments, and refused above 8,192.

One compaction holds at most 4 GiB, and no more objects than [fit its memory](../docs/limits.md#memory-of-a-push). A pool beyond that keeps
several large segments.

### Requests beside maintenance

A request pins no stored data.

| Since the request read its repository | It |
| --- | --- |
| A replaced segment was deleted | Reads the same object numbers from the current manifest. A write or `verify` goes on from the current state. |
| GC removed objects, and the sweep their index cells | Finds them in the local indexes. A lookup that misses an ID reads the pool's metadata to notice this. |
| Those objects, its ref layers or its pool were deleted | Gets 503 if it is a read that needs them. After a detach, a read by ID takes the copy in the new pool, unless a ref has lost history since. |
| The repository was detached | Continues in the new pool if it is a write. With a `source`, it gets 400. |
| The repository was renamed or deleted | Gets 503 if it is a push. Maintenance gets 404 once the pool is gone. |

A deletion, detach, repair or push of many refs conflicts with every push. From its second conflict on, new pushes wait for it,
each for at most 5 s.

From cluster version 4, a fork of a busy parent delays no push, and takes about 100 ms longer, in which a front end's forks of
that parent gather to share one ref layer. It writes a marker, then reads the parent's refs, and takes effect at
that read. Until it commits, a request that looks up its name waits. After 1 s that request deletes the marker, and the fork reads the
parent again. A fork that has failed five such attempts, or belongs to a restore, pauses pushes as above.

## Encoding

A reader accepts any valid pack entry. This section describes which ones a writer chooses.

### In a push

A push keeps the client's bytes, unless they are wasteful. The server then compresses the payload again or computes a new
delta, and stores the smallest result.

| Payload | Encoded again if |
| --- | --- |
| Up to 128 bytes | Never |
| Up to 16 KiB | It is no smaller than its inflated data, unless that looks random, or it is a delta of over half of the object's size. |
| Larger | A sample of it compresses an eighth better, or it is a delta of over half of the object's size. |

A delta is stored whole if no pushed ref reaches its base, if it would make a chain longer than 100 (50 on a base in another
segment), if its chain has an object of over 64 KiB and over 16 to 64 times its size, or if it is in the tip tree of an import and its base is not. A push stores at most 10 times its pack's size plus
1 MiB. Near that limit the deltas are kept, with any blob that they need as a base. A push is refused only if its commits,
trees and tags exceed the limit without their unreferenced bases. Replacements of lost objects have no limit.

### In a compaction

A compaction merges consecutive segments. It is due in these cases:

- The newer segments total 5 times the size of an older one, and there are about 32 of them, or 6 if that one has 1 MiB.
- Two or more pushes since the last compaction have over 64 KiB and 1/32 of the pool's bytes.

In a pool of up to 500,000 objects, a due compaction merges the whole pool if the newer segments have a quarter of the oldest
one's size, or if the oldest is a push of over 1 KiB per object.

A compaction that leaves an older segment stores the objects of upstream's default branch first, if they are under half of its own. A fetch
of that branch then reads few chunks, however much was pushed to other branches.

From cluster version 4, up to 32 compactions of a pool run at once, each on other segments.

A compaction of under 1/32 of the pool copies its entries, dead objects included, and so does every automatic one while pushes and batches of up to 2 MiB bring over 4 MiB a second. A larger one hashes every object again. It
drops dead objects only after it has checked that no member reaches one, because [verify](../docs/runbook.md) needs them to repair an
inconsistent pool. If it has up to 500,000 objects, it also searches for deltas:

- It compares each commit with its first parent, which gives every tree and blob a path and a previous version. The
  candidate bases are the stored base, the previous version, and the 10 preceding objects in order of name, path and commit.
  For an incompressible object or one of over 64 KiB, those of another name are skipped.
- Upstream is the pool's oldest member. What its default branch reaches has bases only on that branch, and what its other
  refs reach has bases only in upstream. An object that a fork pushed first is encoded again when upstream reaches it.
  Upstream's entries are stored before those of the forks.
- A merge of the whole pool stores the default branch's tip tree without deltas against history, and older versions as
  deltas against newer ones. Everywhere else a version is a delta against an older one, which an incremental fetch can copy.
  In a pool of over 500,000 objects, every large compaction stores the tip tree that way.
- A chain has up to 50 deltas, or 16 for objects of over 256 KiB. A full chain continues as a branch from a shallow object.

A search uses one thread, so one of over 2 MiB runs beside the compactions of newer pushes. While it, GC or other long
maintenance of the pool is running, those of over 2 MiB skip their search, so that pushes are not throttled.

Deltas against dead objects are stored whole, or as deltas against each other if that would more than double the segment. If
they still take over about 7 times the compaction's input, the dead blobs stay as their bases. GC on request keeps such a
base only if a live object contains all of it, so it leaves no deleted content.

If a segment has lost or invalid data, the newer segments are still merged.

An object has one entry for the whole pool. If a push resends an object that only a private sibling holds, later responses show
that by the entry's encoding and position. A detach gives a repository a pool of its own.

### Measurements

This command pushes the last first-parent commits of a repository one by one to in-memory tables, after one push of the
earlier history. It runs only the compactions that become due. The client is `JGIT`, `GIT` or `GIT_UNCOMPRESSED`, which sends
neither deltas nor compression.

```sh
bin/test -pl store -am -Dtest=HistoryReplayBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
    -Dreplay.git.directory=/path/to/express.git -Dreplay.client=GIT_UNCOMPRESSED -Dreplay.commits=2000
```

Each row is one run on a busy machine with 2 cores, with only the JVM's first compiler tier, so the CPU times are high. Git's
size is that of a pack for which git 2.56 has computed all deltas again, as in `git repack -adf`.

| Repository | Client | Pushes | Clone, MB | Git, MB | Ratio | Compaction CPU, s | Bytes compacted per byte that pushes stored |
| --- | --- | --- | --- | --- | --- | --- | --- |
| expressjs/express | `GIT_UNCOMPRESSED` | 2,000 | 6.29 | 6.68 | 0.94 | 30 | 0.68 |
| pallets/flask | `JGIT` | The first 800 of 2,000 | 1.59 | 1.60 | 0.99 | 12 | 0.82 |
| pallets/flask | `GIT` | 300 | 6.81 | 7.28 | 0.93 | 16 | 0.63 |

A first push without deltas stays as it is until the whole pool is merged. In the first row, that took over 900 pushes, and
the ratio was 1.8 after 700. A compaction on request merges the pool at once.

## Ref layers

A repository has two snapshots: branches and tags, which a fork shares by pointer, and all other refs. A snapshot is a
stack of ref layers, and a bitmap of what they reach. Overlay cells override both. A push of over 32 refs, or of a name of
over 255 bytes, writes a layer instead of overlay cells. A fork copies its parent's overlay, and first merges one of over 4
branches and tags into the parent's snapshot. A fork of a busy parent stores an overlay of over 64 as a layer of its own.

A new layer absorbs older ones of up to twice its size, so a fork that diverges still shares its parent's large layer. From
cluster version 4, a merge of the overlay absorbs none of over 8,192 rows. The front end that wrote it then merges those, while
newer layers go on top. The result takes the start version of its newest input, by which [salvage](../docs/runbook.md#salvage) rebuilds it.

From cluster version 4, a layer of over 4 chunks has a `RefLayerIndex` under the same write ID. It gives the name, row and offset
of the first ref in each chunk, so a lookup reads the ranges of all layers in one batch. A layer without one is bisected.

### Merges of the overlay

An overlay of over 32 cells is merged into the snapshots. A push requires that no overlay cell of its refs is newer than its read, so a
merge that deletes a cell which the push has not seen must make it retry.

From cluster version 4, these merges are at least 1 s apart, and each leaves a `MergeMarkRecord`. If the last one was under 15 s ago, or the overlay has over 256 cells,
the repository is **busy**, and the merge overlaps: it deletes only the cells that the previous merge stored, and puts its mark into
the other slot. A push requires the mark that it read instead of the record, so it outlasts one merge. Every other write that changes
settings or refs through the record deletes both marks.

| In a busy repository | |
| --- | --- |
| Who merges | The front end that published the last merge. After 3 s without a full overlay it ends with a merge that deletes all cells. Another takes over after 15 s. It also archives the ref log. Merges of 1,024 to 16,384 cells are 5 s apart. |
| What a request reads | Only the cells that were put since its front end's last read. The mark shows that the repository exists, and which cells are deleted. |
| How it tests reachability | First against the history of the default branch and of the refs that it pushes. Then against the [reference counts](../docs/storage-format.md#reference-counts), to which each front end applies a change once. |

## Reference counts

A merge writes only `flipped_bits`, and keeps the other two, which forks share. It rewrites all once the number of flips exceeds
16 times the square root of their size in bytes.

If the counts or a graph node that they need cannot be read, or GC has removed an old target that is still in the snapshot, a
request walks all refs, and the next merge counts again. No object dies by counts alone: GC also walks the refs. `verify`
discards counts that disagree with such a walk.

## Options of ColdRequestBenchmark

This command pushes a repository's last 300 first-parent commits to in-memory tables, and prints the counts. `-Dreplay.frontends=16` uses front ends that keep their caches,
`-Dreplay.forks=20` adds pushes into forks, `-Dreplay.path=FILE` adds a blame, and `-Dreplay.trace=true` prints each table call.

## Read-ahead fields of a segment

A `SegmentHeader` lists the segment's numbers, its data chunks, locator pages and graph pages, the delta bases that it
needs from other segments, and the bases that are in another chunk than their delta. A response remembers the offsets of
only those bases. The first 64 KiB of chunks are embedded in the header, so a small push is one chunk cell. (v4) Its blobs beyond 4 KiB
are in a `trailing_chunk` of up to another 64 KiB, and a segment with a [directory](../docs/storage-format.md#entry-directory) embeds only pages.

(v4) A segment of up to 16,384 objects has `chain_bases` for each chunk that trails the header or has its own cell, and has a delta against another
chunk. By entry, it names the base at which the entry's chain leaves the chunk, so a reader requests all chunks of a chain at once. Without it, each chunk costs a round trip.
(v4) `has_trees` marks the chunks that hold a tree, and a `SegmentRecord` names the layout group of its objects if they all have
the same. These three fields only select what a request reads ahead.

## The record of a segment

(v4) The record of a segment whose numbers have gaps repeats their bitmap if that has up to 1 KiB, so that a reader finds the segment of
a number without its header. The record of a push names its process and time, by which front ends [pace their commits](../docs/architecture.md#group-commit). The segment of a batch has no
directory, and a run prefix of its own.

## The calls of a push

```mermaid
sequenceDiagram
    participant G as git
    participant F as Front end
    participant M as Pool metadata (Raft)
    participant C as Chunks and index (quorum)
    G->>F: ref commands and pack
    F->>M: read refs and new segments
    F->>C: read delta bases and parent trees
    F->>C: write chunks and index cells
    C-->>F: durable, with the other cells of those rows
    F->>M: publish segment, refs and log, unless they conflict
    M-->>F: applied
    F-->>G: ok
```

## Retention

Each `RefLogRecord` has the time of the storage nodes, and a push that drops history puts the `h` cell. GC then reads the records
that are newer than the `j` cell, looks up their old IDs, and adds them to buckets of 1/32 of the retention period. A bucket has two bitmaps:
the old IDs, and the objects that those reach and that neither the refs nor a newer bucket did. GC keeps those objects, and drops the oldest
bucket when its last loss has expired. A restore looks for its ID in the buckets and in the newer records.

A detach pushes the retained history under temporary refs, and builds the buckets again from the copied ref log.
