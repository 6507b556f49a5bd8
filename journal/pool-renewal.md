# A pool that has used its object numbers

## Problem

A pool has 2 billion numbers, which last days at hundreds of pushes a second. Then every push failed until an operator detached the repository.

## Options

Only the second was built.

| Option | Consequence |
| --- | --- |
| Reuse dead numbers | Every front end caches contents, graph nodes and IDs by number, and index cells outlive their objects. One stale entry would serve a wrong object. |
| **Detach the repository automatically** | A detach numbers the reachable objects again, and is already safe beside pushes. |

A detach ends the sharing with forks. So only a busy repository or a pool's only member leaves early, and the forks keep the last quarter of the numbers.

## Tests

With 1,000 numbers, 1,000 pushes of 3 objects to one repository pass through 4 or 5 pools without a refusal. The store simulation lowers the limit in some runs.

## Rounds that follow the change

Each round of a detach compared all refs and copied the whole ref log, and the last must fit a pause of 5 s. A later round now:

- compares only the names in the overlays and in the layers that the two states do not share. The ref log would name them too, but it can be cleared, and a repair changes refs without it.
- sends what the changed refs reach beyond the previous state's bitmap, instead of negotiating with thousands of haves.
- appends the new records to the copy's log, unless the first sequence has changed.

A round whose chunks maintenance has deleted no longer ends the detach. The simulation runs about 1,300 later rounds in 1,000 seeds.

## What remains

- Forks that go on pushing in an exhausted pool each move to a pool of their own. They should join their upstream's new pool.
- No detach of a large, busy repository was run. The rounds shrink only if one process copies faster than all push. Otherwise it ends when the numbers do, and pushes are refused until then.
