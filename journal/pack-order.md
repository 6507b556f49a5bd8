# The order of a pack, and responses that outlive maintenance

## Problem

Release 0.1.0 sent the newest segment first, and the chunks of a segment grouped by key. The pack format allows that, and
git and JGit accept it. go-git 5.4 and isomorphic-git could not clone a repository after its second push, because a delta
preceded its base.

## The order alone is not enough

My first plan was to reverse the order and keep the stored headers, in which a base in another chunk is named by ID.
go-git's `packfile/parser.go` rules that out. Its first pass knows the IDs of whole objects only, so it takes a `REF_DELTA`
against another delta for the entry of a thin pack, and a clone to disk fails. Stock git never sends such an entry to a client
that has `ofs-delta`. So every base in the pack must be named by offset, and a response must remember offsets.

| Option for the offsets | Cost on 8 million objects, by calculation | Chosen |
| --- | --- | --- |
| Keep the offset of every object | 64 MB per clone, or 40 MB with 5-byte offsets. Twelve clones must fit 1 GiB. | Up to 1,000 objects |
| Locate each base, and read its chunk again | All 32 MB of locator pages, and a second read of cold chunks | No |
| List in the segment header the bases that are in another chunk than their delta | 3 MB of bitmaps per clone, and 8 bytes per such base | Yes |

A header of 0.1.0 has no such list. A pack of up to 500,000 objects then keeps every offset. For a larger one, the front end
scans the segment once and caches the list. The next compaction writes it.

## Bases that are stored after their deltas

Stored order, the oldest segment first, has three exceptions: compaction groups entries by repository in the order of a
hash; a large entry of the tip tree can be a delta against history; and a superseding segment is newer than the deltas against
its objects. Re-encoding such a delta would make a fork's clone as large as its whole files. Instead it is deferred with its
dependents to another pass, which reads only the chunks that have deferred entries. That is correct for any layout.

The decision needs the set of written objects, so chunks are now sliced on the writing thread. The prefetch threads still
read them and re-encode the entries whose base is omitted.

Two earlier gains were given up. [Runs of adjacent keys](cold-requests.md) saved a tenth of an uncached clone's CPU, which was
within the noise; with them, every other chain across a chunk boundary would be deferred. [Hashing the newest segments
first](depth-1-clones.md) saved a tenth of the trailer misses.

## Responses that outlive maintenance

A fetch failed if it needed a chunk of a replaced segment after the grace period. A pin in the pool's metadata would cost a
Raft write per long response, and would let a slow client hold disk space. The set of written objects makes a pin unnecessary:
when a read fails and the manifest has changed, the response plans the unwritten objects against the new manifest. In the
middle of an entry that spans chunks, it continues in the new copy if the chunk IDs are equal.

A response with a cached trailer hashes nothing, so after a new plan it could not finish the SHA-1. It therefore replays its
prefix into the digest after a quarter of the grace period, while the old chunks still exist, and hashes from there on.
