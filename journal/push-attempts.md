# A push is a function of one snapshot

## The problem

Release 0.1.0 lost acknowledged pushes without any fault. Two forks received 40 tags on the same new commit at once. The
loser of the race for the objects' numbers started over and got new numbers, but `RefTransaction` kept the ref layer that
it had stored in the first attempt, because the layer's *names* still matched. The published refs named numbers that no
segment ever held, and GC then removed the real objects. A second bug had the same shape: a retry merged the refs of a new
snapshot with the graph of the old one, and failed with an internal error.

Both needed more than 32 refs in one push, and no test or chaos run sent more than a few. `PushRetryTest` pauses a push
of 32 and of 33 refs before each table call. On 0.1.0 the two cases with 32 refs passed, and the two with 33 failed with
`DanglingReferenceException`.

## Options

| Option | Result |
| --- | --- |
| Drop the layer when the objects are numbered again | Fixes one bug, and leaves four more fields that outlive an attempt. |
| Keep nothing between attempts | Simplest, but any conflicting write would make a 2 GB push store its objects again, and a push of 50,000 refs would lose every race against small pushes to the same repository. Not built. |
| One value per numbering, with no reference to a snapshot | Chosen. |

`PushAttempt` takes one snapshot and a `Retry`. All that depends on a numbering is in `StagedPush`, which has no `Pool`,
so it cannot read stale segments: each use passes the current one. A stored ref layer is reused only if its entries,
numbers included, equal the new ones. A push with a `source` reads both members in one call; it used to read them in two,
with two manifests.

The fast-forward check needed numbers, so a rejected push used up the pool's. It now runs on provisional numbers above
the allocator's limit. That builds the graph nodes of an update twice. A walk over the pushed commits by ID would avoid
it, but costs commands times commits in the worst case. Creations, and so imports, skip the check.

## The last check

`RefTargetCheck` resolves each published number through the staged segment or the pool's graph nodes, and compares the
ID. For a layer, everything in the stored reachability bitmap must be live too. A fork checks only that the numbers that
it inherits are live. The first version read their graph nodes, which made it impossible to fork a repository that had
lost a chunk, and `SalvagerTest` does that to restore from a backup.

## Others of the kind

- **The sweep took an absent pool for a deleted one**, with an infinite write floor. A detach stores a chunk before it
  creates its pool, so a pause there cost the new pool its whole object index. Creating the pool first would leak it
  after a crash, since the sweep finds pools only through chunks. The floor of an absent pool is now the version of the
  read that found it absent, which every later write exceeds.
- **Two pushed segments in one write** would share a rank. Ordering them by a second key was rejected: compaction and
  salvage replace ranges of ranks, and each would need to treat the pair as one. `PoolMetadata` refuses such a write.
- **A lease from a clock a year ahead** stopped the sweep. An expiry over twice the lease's length away now counts as
  past. A front end whose clock is far behind therefore ignores valid leases, which wastes work and loses nothing.
- **Pointers of a detach** counted as members: compaction could take one for upstream, an update could return its empty
  settings, and one whose removal failed stayed forever. The sweep now removes it, once the copy's marker is gone.
  Removing the pointer before the marker looked simpler and is unsafe: a concurrent rename could make the copy look unused.
