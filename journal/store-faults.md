# Faults found in the store

The store's own tests passed before each of these was found. They compare fetches with JGit, which is more lenient than
stock git.

| Found by | Fault | Fix |
| --- | --- | --- |
| Independent review, by a model | Packs began with the newest segment, so that slow clones would not outlast its grace period. In a thin pack that puts a delta before its base. If the client also has that base, as after a rebase, `git index-pack --fix-thin` appends its own copy and then fails (always in 2.39, with `--strict` in 2.56). | A thin pack begins with the oldest segment, and a delta whose base comes later is sent whole. |
| Review | A push could delete `a/b` and create `a`. If a policy then rejected only the deletion, both refs existed. | Name conflicts are checked again after the policy. |
| Review | The recursive tree diff held every level's trees: 300 nested trees of 16 MiB, sent as deltas, need 4.8 GiB. A tree walk read 1,024 trees of any size at once. | An explicit stack, and batches bounded by bytes. |
| Review | A 12-byte pack header reserved the memory of all the objects that it declared. | Memory is reserved as entries arrive, and small pushes need none. |
| Review | A crashed GC's rescue cells could keep a commit alive in the next GC while its parent died. | A GC deletes old rescues when it condemns. |
| Review | One damaged pool stopped the sweep of all. A requested GC could lose a race with compaction and keep the bytes. | Skip that pool; repeat the pass. |
| Chaos run | A push to a repository's old name committed after a rename was acknowledged. | A retry requires the same name. |
| Chaos run | A reader that outlasted the grace period reported data loss, and so did `verify`. | A missing chunk is a loss only if its owner is still referenced. |
| Chaos run | The sweep judged index cells when it deleted them, so they had no grace period. A read that overlapped a GC or a detach found its object absent. | They are judged before the grace period, like chunks. |
| A debug log | JGit's SHA-1 class ran the `git` binary to read the host's configuration, which can turn collision detection off. | It gets an empty configuration. |
| `PackInputTest` | Each compaction stored another whole copy of a tip object that was too large to make a delta against. | Such objects stay deltas. |
