# Tokens that are limited to refs

An agent's token could write every ref of its repository, and a fork of a private repository needed `admin` on it. Each push also
began with an advertisement of all refs: 133 MB beside 2 million.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| What does `admin` with `refs` allow? | Hidden, protected and forced updates of its refs, and nothing on the whole repository | A fork creates other refs, a deletion or rename removes them, a setting moves HEAD, and GC erases their lost history. `Grant.allows(ADMIN, …)` is false for it, so a new endpoint is closed by default. |
| Where is a ref refused? | `PushPolicy.findDenial`, before the store's other checks | The first version used the callback's hook, which runs last. git then printed "fetch first", since it had not been told the ref's ID. |
| An `admin` grant and a `write` grant in one push | The push is an admin's only if `admin` covers all its refs | The store has one flag for a push. It also needs some `admin` grant, or a push with no allowed ref would count. |
| The first push into an empty repository | Does not choose the default branch | That would move HEAD. |
| The SSH authorization callback | Its `refs` and the key's are intersected | Otherwise turning the callback on would remove every key's limit. |
| Cache the limited advertisement? | No | Each writer has its own, and its push outdates it. |

Release 0.3.0 was run against these. It answers 401 to a token with `grants`, 400 to a key with `refs`, and fails a restore of a
backup that has such a key. The stored key has a format byte that it refuses.

## The advertisement

One front end and 3 storage nodes on a saturated machine, over HTTP, with 5,000 writers' prefixes and 10 refs of the caller's own.
Warm figures are the range of three alternating rounds of 5 s. CPU is the front end's, without the compiler's threads.

| Other refs | Limited: bytes | Warm: CPU ms, storage requests | Empty cache: CPU ms, storage requests | A push and an advertisement, CPU ms: limited | The same, unlimited; bytes |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 878 | 1.2 to 2.9, 1 | 8, 4 | 14 | 33; 325 kB |
| 200,000 | 878 | 1.3 to 1.5, 1 | 18, 17 | 12 | 108; 13 MB |
| 2,000,000 | 878 | 1.5 to 1.9, 1 | 44, 62 | 13 | 1,000; 133 MB |

The warm cost is nearly constant. The cold cost is not: a ref layer has no index of its chunks, so a binary search reads them one by
one. The figure for 2 million may include background work, since storage wrote 1 MB per request meanwhile.

## Next

- Give a ref layer an index of its chunks' first names.
- git omits only the history of advertised commits that it has. A writer with no ref of its own and an old default branch sends its whole
  history, unless it fetches first or sets `push.negotiate`. A few `.have` lines for ancestors of the default branch would fix that, at
  a constant size.
- A restore of a ref must go through `PushAuthorizer.requireRefPermission` with `ADMIN`.
