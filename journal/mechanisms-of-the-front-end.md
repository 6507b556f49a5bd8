# Mechanisms of the front end in 0.4.0

The rules and constants behind [the Git protocol](../docs/git-protocol.md), [forwarding](../docs/affinity.md) and [the event feed](../docs/events.md), as of commit 510cc14b. The code has the current values.

## Admission control

Each workload has its own slots and queue, so clones, browsing and maintenance keep out no poll, fetch or push. The
defaults follow the maximum heap, H, in MiB.

| Workload | Requests | Slots | Queue length | Queue timeout |
| --- | --- | --- | --- | --- |
| `small` | Polls, negotiation, packs of up to 2 MiB, other API calls | H/4, at least 16, and at most 64 per core | 4H, from 256 to 16,384 | 10 s |
| `large` | Larger packs of a whole history, and the packs of a backup | H/32, at least 4, and at most 16 per core | a quarter of that | 5 min |
| `fetch` | Larger shallow or incremental packs | half of `large`, and at least 4 | a quarter of that | 5 min |
| `browse` | API reads of commits, trees, files, diffs, blame and the ref log | as `fetch` | a quarter of that | 10 s |
| `callback` | Reads with a callback's `object_token` | as `fetch` | a quarter of that | 10 s |
| `download` | Archives, and blobs over 4 MiB | as `fetch` | a quarter of that | 5 min |
| `maintenance` | Maintenance calls | as `fetch` | a quarter of that | 5 min |
| `push` | Pushes, and ref updates, commits and merges through the API | H/8, at least 8, and at most 32 per core | a quarter of that | 10 s |
| `commit` | Small pushes that only wait for their commit | 2H, from 128 to 8,192 | None: the push keeps its `push` slot | |

- **Fairness.** Queued subjects are served round-robin, as are each subject's pools and its repositories in a pool. Alone, a
  subject can take two thirds of the slots for one repository, four fifths for one pool and eight ninths in all, and a pool
  seven eighths. Those shares shrink as others take slots. Of a queue, they are a half, three quarters and seven eighths.
  A fork that the front end has not seen counts as a pool of its own only until the request has read it, which then queues
  again if the pool has its share. To cap a user, set a [rate limit](../docs/usage.md).
- **CPU.** Requests whose subject and pool have used the least CPU time in the last second run first. Large packs and
  browsing compute only with a permit, in turns of 20 ms. The number of permits starts at half of
  the cores. It falls while their threads wait in the kernel's run queue, as with a CPU quota or a shared machine, and rises
  otherwise, but stays at two or more if there are two cores. A request that waits for its client, and a pack that waits for its chunks, hold none.
  A new response gets its first turn ahead of the running ones. Then the one with the fewest bytes left goes first, and any other gets a turn about every 5 s or sooner.
  While a small request is in progress, permit holders yield their cores every 100 µs, for at most half of their time.
- **Overload.** A front end is overloaded once requests start half a second late and its backlog keeps growing. A burst,
  the backlog of a leader election and clients in a closed loop are served, as are the first 2,000 or so commands after a start. While overloaded, it refuses:
  - a git command at its first request, and an API call, if it would be queued for over 60 ms, or up to 300 ms if its subject and
    pool use little CPU time. One such command in 16 is served anyway, unless its subject crowds out another.
    While one subject uses most of the CPU time, those with under a quarter of it are not refused here;
  - `small` and `push` requests that have been queued for 250 ms;
  - as a last resort, a connection that has waited 350 ms for its TLS handshake, while 64 more of its client address wait for the same thread. That is closed without an answer.
    Client addresses take turns in that queue, and a flood from one starts only one handshake at a time while another is active.

  The state ends 2 s after the last late request, or within a second if refused clients return at once. In any state, once a subject has had `small`, `browse` or `push` requests for one
  pool queued for 10 s without a break, their timeout is 3 s, and 250 ms for `browse`. Admitted clones stay
  queued, with a progress line and without a plan. An unfiltered clone of over 100,000 objects is queued before it is planned.
- **Stalled storage.** A request gives up its slot once one storage call has taken 100 to 200 ms, or half a second after it has read its
  repository. It still counts against its pool's share, so an unavailable tablet keeps out only its own requests, whose error
  names storage. Up to a queue's length of requests can wait so; one that has read its repository counts as 16.
- **Slow clients.** While requests are queued, one that has been blocked on its client for 200 ms in total gives up its slot and
  continues. Up to H/4 such requests may hold five eighths of the memory of `responses`, and a quarter of `downloads`.
  Past that, a client is disconnected if
  it blocks for 5 s, or if it has blocked for 5 s in total and would need over 5 minutes for the rest of its pack.
  With an empty queue, a client may block for 10 minutes. On a shared SSH connection, only its channel is closed.
- **Slow uploads.** While pushes are queued, an upload that has waited for its client for 200 ms in total gives up its
  slot. Up to H/2 such uploads continue to the scratch disk, and each queues again when its pack is complete.
  The upload of an API commit holds no slot, only request memory.
- **Object buffers.** Requests share H/6 MiB for objects of over 64 KiB, and H/8 MiB for delta bases. A request that finds
  these taken uses the scratch disk and recomputes bases. One that needs a large tree waits up to 30 s, and then gets 503.
- **Disconnected clients** leave the queue, and their running requests end at the next object or write.

## The event feed

A repository and its shard are in different tablets, so no write covers both. The write that changes a repository therefore
only puts a *mark* into the [outbox](../docs/replicated-table.md#metadata-tablets) of its own tablet. A repository has at most one
mark there, which outlives its pool. A [split](../docs/replicated-table.md#splits) leaves it in the former tablet, where a reader or the
sweep publishes it. Cursors are positions in the shards, so a split does not affect them.

A reader of the feed polls all outboxes. It compares each marked repository, and its ref log, with the *progress* recorded for
it, and appends the difference. One conditional write adds the events and advances the progress. The reader then removes the
mark, unless a later change has replaced it, so the next reader finishes the work of one that dies. Up to 32 repositories
share one such write. Without a reader, nothing is published until a repository is deleted.

From cluster version 4, a waiting reader puts one cell and reads only that, five times a second, with a full poll every 10 s. A front
end that has committed changes looks for that cell at most five times a second, and deletes it. Before version 4, each of
the reader's polls is a full one.

A change of settings records its position among the records of the ref log, and the reader that publishes it removes that
record. A request that is about to erase a change, by clearing a ref log or deleting a repository, publishes it first. So does a
change of settings that finds 256 unpublished ones.

A reader appends at most 512 KiB of a repository's events at a time, and continues only when it has read most of them. A
push with more updates than a shard retains therefore does not expire that reader's cursor. A request that publishes
before it erases must append everything, so it gets 503 instead of leaving the foremost reader over 32 MiB behind. Readers
record that position in the shard.

[The storage format](../docs/storage-format.md#metadata) lists the cells.

## Forwarding

| Request over HTTP, with a `Content-Length` of at most 256 KiB | Is served by |
| --- | --- |
| A push and the list of refs before it; a fetch with a `have` among its first 16 KiB | A preferred front end of the pool |
| Any other, such as a poll, a clone or an API call, and all of SSH | The front end that received it |

Rendezvous hashing of the pool's ID ranks the zone's front ends. A pool uses the first, and one more for each eighth of a front end's cores that
its requests need. Fetches are not forwarded if the pool would need over a quarter of the zone, nor pushes if over half. A front end forwards at most 128 requests at a time, and serves
further ones itself.

The receiver checks the client's token as usual. If it answers 200, it alone logs the request, under the same request ID, and counts it in the [usage](../docs/usage.md).
Otherwise the sender alone does. What exceeds the receiver's part of a rate limit is left to the sender's part.

### Connections

Each ready front end registers its address in the table every 10 s. A registration ends with a drain, or 50 s after a crash.
Peers connect to its `listen` port, or to `advertise`. With `tls`, they accept only the certificate that it registered, whatever its name.
Without, forwarded requests are plain HTTP, as those from the load balancer are. A peer sends a token only after `/healthz` has named the registered process.

## Forwarding after a failure

After such a failure, or a push that takes over 800 ms, the sender uses the next front end of the ranking for 2 s. That time doubles with each
failed retry, up to 256 s, and the sender logs it. Front ends that cannot reach each other therefore serve all requests themselves, but
each retry delays a request by up to 400 ms.

If two or more of a pool's first front ends, and over half of its preferred ones, are reachable but slow or answer 503, the sender takes storage for the cause.
It then keeps forwarding to them, waits 4 s longer for a read, and passes their 503 on. More front ends would only add to the load on the pool's leader.

## Packs and shallow fetches

A pack consists mostly of stored entries, the oldest segment first. As in stock git's packs, every base precedes its deltas,
and a delta refers to a base in the pack by offset unless the client lacks `ofs-delta`.

A response can take any length of time. If maintenance deletes chunks that it has yet to read, it locates its remaining
objects again. If a compaction re-encodes the large object that it is sending, it keeps the rest of that entry in scratch
space. It fails, and can be repeated, only if GC has removed one of its objects, or if the front end was paused or cut off from
the pool for a whole grace period during such an entry.

A stored delta whose base is neither in the pack nor in the client's repository gets a new delta against the most similar of
the objects below, whatever their paths, or is sent whole. New deltas are cached, so a repeated or similar request reuses them.

| Request | Bases of new deltas |
| --- | --- |
| Any | The latest objects that the response has re-encoded: 16,384, or fewer in a pack of under 4 MB |
| Any but a depth-1 clone of one commit and a plain incremental fetch | Also the pack's whole entries, if the re-encoded objects are a noticeable share of the pack |
| Thin | Also the client's versions of the paths that the wanted commits and the new boundary change or delete. Up to 16 of each are compared with the client's closest commit. |
| Thin, with a filter | Only the trees at the paths that those commits change, as from stock git, and no blob, since a partial clone can lack any. If the clone was made with a stricter `tree:N`, git fetches a base that it lacks by ID, which `GIT_NO_LAZY_FETCH` prevents. |

Apart from the previous version of each path, a response reads at most 8 bytes of such bases per byte that it re-encodes, and 256 KiB.

In a thin pack, an entry that could be copied also gets a new delta if that is smaller. That applies to a whole entry of at
least 2 KiB, or 50 bytes in a shallow or filtered fetch, and to a delta of at least 2 KiB. The limits rise with the size of the
pack. An entry of a small thin push is copied, since its delta already suits a fetch. An object that is stored whole only to end a long
chain gets an earlier version in the pack as its base, if there is one, so a plain fetch reads no tree for it.

Protocol v2 does not acknowledge a have that is a parent of an earlier one, and acknowledges only one before `ready`.
With `wait-for-done`, it acknowledges every have that the repository reaches.

### Shallow fetches

Depths, dates and excluded refs give the same boundary as git 2.56. In particular, `--deepen=N` moves the boundary to N commits
below the client's shallow commit that is closest to the wanted tips. A fetch into a shallow clone reads the new commits and
the trees that differ from the client's, however large the snapshot is and however far back the boundary is. It reads all trees of
the client's tips only if a new commit copies or restores older content. Content of under a byte per 256 objects of the history is
sent again instead.

go-git does not name its shallow commits in a plain fetch, in either protocol version. So it also gets the older trees and blobs that a new commit restores.

## Tokens and reused names

A fork needs `admin` on its own name, and only `read` on its parent. One push or ref update can change hidden or protected refs only
if `admin` grants cover all of its refs.

A token is invalid if it has `refs` outside a grant, `grants` beside `permission` or `repositories`, or an unknown field in a grant.

A claim of the wrong type, `null` included, makes the token invalid. An optional `nbf` may be up to 60 seconds ahead of
the front end's clock, while `exp` is exact.

A single token cannot be revoked, so keep lifetimes short. Changing the signing key revokes all of them. A push is checked
again just before its refs change, so its token must outlast the upload.

With `admin` on `*`, a Git or REST request can have the header `Packtable-Repository-Id: ID`, which narrows its grant to
`id:ID`. The request then gets 404 if another repository has taken the name, even a public one. `import` and `export` send it.
`import --update` also sends `Packtable-Transfer-Record: KEY:VERSION`, which fails the request with 409 once that transfer record has
another version. A proxy must forward both headers, and [`Packtable-Passive-Reader`](../docs/events.md#guarantees).

### Reused names

A name can pass to another repository after a rename or deletion. An `owner/name` pattern opens a repository that took its name
from another only in these cases:

| Token or key | Condition |
| --- | --- |
| A later token | Its `iat` is at least 5 minutes after that rename or deletion, and at most 60 seconds ahead of the front end's clock. The margin covers the difference between the signer's clock and the front ends'. |
| The token that gave the repository its name | Always, with or without `iat` |
| An SSH key | Its `repositories` were set while this repository had the name, or at least 5 minutes after that rename or deletion. Send that field again to let the key open the new repository. |
| An earlier token of a repository that takes its own name back | Always if no other repository had the name in between. Otherwise its `iat` must be at least 5 minutes before the repository gave the name up. |

Any other gets 404. Grant `id:ID` instead, as that error advises for Git requests, reads and ref updates: it works at once and needs no clock. A name that no other repository has had
needs no `iat`. `token create` sets `iat`, and a whole second counts as its end.

Keep the clocks within 5 minutes of each other. A front end dates a rename or deletion no earlier than the latest `iat` that it has
checked, up to a day ahead, which covers a larger difference only for tokens up to that one. A backup does not hold these records.

From cluster version 4, the record of a name that has been free for 30 days expires. The name still counts as reused, as of the
latest expired release in its group, which is one of 4,096. A Bloom filter tells it from a new name. By calculation, it mistakes a new name for a
reused one in 1 of 50,000 cases after 10 million expired names, and in 1 of 70 after 30 million. Only a grant without `iat`, or of
over 30 days before the repository, is then refused.

A [tablet recovery](../docs/runbook.md#two-replicas-are-lost-for-good) can lose the record of a rename or deletion. Every name of that
tablet then counts as reused, at the earlier of the moment when its repository took it and the first use of that record's partition
after the recovery. That does not affect a repository that took its name before the recovery and at cluster version 4.

## Selection and lifetime of static packs

A request gets the largest pack of its pool whose objects it all wants, if it has no `have`, no depth and no filter. A repository has
up to three packs, each of which includes the previous one:

| Pack | Serves |
| --- | --- |
| The default branch | Single-branch clones, and forks that lack a tag or branch |
| Also all tags | Full clones, after a branch was deleted or rewritten |
| Also all branches | Full clones |

A pack is built only if it has 256 KiB, and over 1/64 of its bytes are in no suitable pack yet. Tag objects, objects of recent small
pushes, and what only other refs such as `refs/pull/*` reach are always inline. No pack has an object that only a hidden ref reaches.
A repository whose [settings are unconfirmed](../docs/api.md#repositories) serves none.

git indexes each pack by itself, so an inline object cannot be a delta against the static pack. The inline pack is therefore larger than a
fetch of the same commits. With git 2.56, a `git fetch` that uses a static pack leaves a `.keep` file beside the inline pack; `git clone` does not.

These are the shares of a clone that came from the nginx above, with git 2.56. [The journal](static-packs.md#measurements) has the method and the timings.

| Repository | Clone | After `compact` | After 300 more pushes, also from a fork | Stored for its packs |
| --- | --- | --- | --- | --- |
| django/django | 293 MB | 99.8% | 98.5% | 1.2 MB |
| rails/rails, with hidden pull request refs | 318 MB | 98.0% | Not measured | 7.6 MB |

### Lifetime

| Event | Result |
| --- | --- |
| `compact` on request | It returns once the packs of that repository and of its pool's oldest member exist. |
| A clone asks for a pack, and none or only an old one fits | That clone gets what exists. The front end builds better packs in the background, unless `automatic_maintenance` is off. |
| Compaction or GC rewrites a segment of the pack | The pack is no longer offered. Its URL works for one more `grace_period`, and a download that lasts longer is cut off. |
| The repository is detached | Its old URLs work for as long as the old pool stores the pack, which is at least one `grace_period`. |
| A pool has 24 packs | A new one replaces the oldest that is no longer offered, or else the oldest. A build in the background replaces none that is under an hour old and still offered. |
| A chunk of the pack is lost | The next download or `verify` discards the pack. |

A pack is no second copy. It is [stored](../docs/storage-format.md#static-packs) as ranges of its pool's chunks, and little else than the deltas whose base it lacks is stored
again. Building one costs about as much as one clone. `packtable_static_pack_builds_total` and `packtable_static_pack_written_bytes_total` count the builds
and their stored bytes.
