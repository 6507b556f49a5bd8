# Using stock git's server as an oracle

The differential test runs the same random clones and fetches against packtable and stock git, and compares the clients.
Most differences in its first runs came from the oracle's set-up. Each was traced in the packet logs or the clients'
objects, and removed from the set-up, so that the assertions stayed exact.

| Difference | Cause | Change |
| --- | --- | --- |
| Tags were not followed after a deepening fetch under v0 | The oracle was reached over `file://`, where git's client behaves differently. | The oracle runs behind HTTP. |
| Partial clones of the oracle held filtered blobs | Stock git sends thin deltas on filtered objects, which the client then fetches lazily. | The oracle computes no deltas. |
| packtable sent 25 objects against 19 | After a force push, stock git still acknowledges haves that no ref reaches. packtable must not. | The oracle is pruned after each push. |
| One tag was followed by one client only | The two packs were on either side of `fetch.unpackLimit`. | Both clients keep every pack. |
| `combine:tree:3+blob:limit=100` omitted a blob that passes both filters | Stock git had first met the blob below the depth limit. packtable's answer is the documented one. | The fixed test repeats a blob that is over the size limit. |

One assertion was wrong. `--deepen` asks for the parents of every shallow commit, even one that no want reaches after a
force push, and both servers sent 86 objects. For `--deepen` and `--unshallow`, those commits now count as wants.

One difference was a bug. An incremental `tree:N` fetch subtracted everything that the haves reach, including objects
that the client's history has only below depth N, and that it therefore lacks. The planner now subtracts only the trees
of the edge commits, as stock git does. For shallow requests it took three attempts to find git's edge: the newest
haves, but not their parents, and the commits being unshallowed.
