# Duplicates of a private sibling

**This design was built and then removed.** It twice left an acknowledged push unreadable: a copy outlived its object, and
a copy was stale after a salvage. That is worse than the leak, which remains open. The text below describes the removed design.

A private fork has a file with a 4-digit secret. A sibling pushes all 10,000 candidates and fetches them. In release 0.2.0 one
entry came back with another encoding and position, because an object had one entry for the whole pool.

| Option | Decision |
| --- | --- |
| One canonical encoding | No. The position in the pack still shows the entry's age. |
| Encode each response canonically | No. Every incremental fetch would re-encode its objects. |
| The last pusher's entry replaces the stored one | No. The leak reverses: push the candidates first, and see which one changes. |
| Give the duplicate a second object number | No. Merge bases and fast-forward checks across forks compare numbers. |
| Several entries under one number | No. It changes the locator and every reader, and a mix of entries can form a delta cycle. |
| A copy under a number of its own, and a map per repository | Built. Only that one was. |

A copy is an ordinary entry, so chunks, locators and delta chains are unchanged. The object's own entry is checked as before
and stays live, so GC may remove a copy at any time without losing data.

## Other channels

- The choice is among all entries of an object, copies included. Otherwise the candidates could be pushed to a second fork, which
  would share the first fork's entries except the one of the secret.
- The delta search took an object's path from any member's tree. It now uses only the trees of the object's layout group.
- A thin pack took its bases from the have with the highest object number. I had judged that harmless once numbers were mapped to
  copies, and `PrivateSiblingTest` failed on a guessed commit. Generation and ID decide now, and shallow IDs are sorted.

## What remains

**Time.** The goal of equal round trips is not met. F2 compares each duplicate with the stored object, which takes reads that a
new object does not need. Skipping them would let an unchecked object stand for the pushed one in reads by number.

A push of one commit, tree and blob, on in-memory tables of a busy machine. Calls are those of a store with empty caches, and
times are medians of 200 pushes through a warm one, alternating, in one run.

| | Table calls, new blob | Sibling's blob | Time, new blob | Sibling's blob |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 11 | 16 | 1.6 ms | 2.1 ms |
| With copies | 12 | 20 | 1.6 ms | 2.6 ms |

So copies made this difference larger.

**Bulk.** A push of over 1 MiB of one sibling's objects shares all its entries. One known file of that size is enough.

**Volume.** A sibling's pushes decide when compactions run and where chunks end, whatever they contain.

## Cost

In a pool without public members, each fork that follows upstream in pushes of under 1 MiB stores those objects again, and adds a
cell to their index rows. A delta against a copy is re-encoded for another repository until a compaction searches it. Neither
cost was measured at scale.

## A copy can outlive its object

One of 10,000 simulation seeds acknowledged a push whose history was incomplete. A GC only considers the entries that existed when it
started, so it removed an object and left a younger copy. The next push of that object found no live number, but linked the copy
as its entry, and so never got a number. The first guess, that a retried push skipped a check for dead objects, was wrong. Printing
each attempt's numbers showed a -1. Only an object with a number is now linked, and a missing number fails the push.

The review of that fix found one more: after a salvage, an update from another member could revive a mapping to a removed copy.

## Without copies

A fix that stores nothing new would make an entry's bytes independent of its first writer, by compressing every pushed object
again. `packOrderHidesSiblingContent` tests the best case of that: three guesses, pushed in the encoding that the sibling used.
The response has exactly the expected size, and still differs from the guesses in pushed order, because entries are sent in stored
order. So that fix would cost every push CPU and leave the leak, and it was not built.

Without copies, a response would have to take its order, delta bases and compression from the repository's own objects alone.
The store does not record which objects a private sibling also reached, so that applies to every response from a pool with a
private member, which would then never copy a stored entry. The next section tries that for forks only.

## Canonical entries for a fork's own objects

This was built as a prototype, measured, and not merged. It stores nothing new. A fork's response had two sections:

1. The history of the commits and tags that upstream's branches and tags reach too, copied as before. No other object was a base there.
2. All other objects, by generation and ID of the commit that introduced them, and then by ID. Each was compressed again, as a delta
   against the first parent's version of its path if the client had that. The entries were cached.

`packSizeHidesSiblingContent` and `packOrderHidesSiblingContent` passed, and `git index-pack --strict` accepted the clones below.
The fork has this project's history of 13,373 objects, and upstream lacks its last commits. Each cell is "stored entries / prototype",
on in-memory tables. CPU times are the ranges of four runs on 2 busy cores, with only the JVM's first compiler tier.

| The fork's own commits, objects | Clone, MB | Cold clone, round trips | Cold clone, CPU ms | Warm clone, CPU ms | Cold fetch of 3 commits, round trips |
| --- | --- | --- | --- | --- | --- |
| 10, 127 | 4.23 / 4.31 | 6 / 48 | 90-250 / 150-320 | 7-16 / 7-14 | 6 / 21 |
| 100, 2,864 | 4.26 / 4.83 | 6 / 212 | 110-150 / 480-740 | 6-9 / 14-24 | 9 / 15 |
| 490, 13,292 | 4.23 / 4.17 | 7 / 369 | 90-120 / 1,750-2,200 | 5-8 / 51-75 | 17 / 37 |

Prefetching could save round trips, but not the CPU. A limit on the second section would end the protection, since a guesser can pad a push.
The guess also stayed confirmable in two ways:

| With the prototype | Wrong guess | Right guess |
| --- | --- | --- |
| Pack from the fork, bytes | 64 | 64 |
| Pack from upstream, once a pull request has copied the fork's ref there, bytes | 108 | 64 |
| Table calls of the push, with empty caches | 13 | 18 |

So every long-lived fork would have paid, and anyone who can open a pull request or time a push would still have confirmed a guess.

## What cannot be hidden

Assume that an object has one entry in its pool, and that a push does not replace it.

**The pack.** Take two pools that differ only in whether a private member pushed X, in an encoding that the server keeps, before a
guesser pushes X in another encoding. Their entries of X differ, so the guesser's responses are equal only if X is encoded again and placed by a rule that
ignores its stored position. In the second pool, X is an ordinary new object of the guesser's repository. That must therefore be done for every object that
any member pushes, upstream included, which rules out copying stored entries. Encoding each object once at its push is not enough: a useful delta and
a cheap order both depend on the history that the object was first pushed with.

**The push.** A new object needs a durable write, and a duplicate needs a comparison with a verified copy. Equal durations would need every push
to do both, with reads as slow as those of a copy that may be cached or not, and at the end of a delta chain of any length.

Both end with a pool per private repository, which `detach` provides.
