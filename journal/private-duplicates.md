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
private member, which would then never copy a stored entry. It was not built or measured.
