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

## What remains

- Forks that go on pushing in an exhausted pool each move to a pool of their own. They should join their upstream's new pool.
- Each round of a detach compares all refs and copies the whole ref log, and the last round must fit a pause of 5 s. It was not run on a large, busy repository, and probably does not
  finish there while refs keep changing.
