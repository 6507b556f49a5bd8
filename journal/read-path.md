# The store's read path without a service locator

## Problem

`Pool` was a snapshot, a reader and the source of every service, in 88 files. Nothing showed what a class depended on. Three classes
translated IDs through neighboring local indexes, and each pool write had its own loop of backoff and push pause.

## Decision

| Before | After |
| --- | --- |
| `Pool`, `PoolObjects`, `ReadAhead`, `StoredObject` | `PoolSnapshot`, a value, and `ObjectLoader` with package-private parts |
| Services from `pool.getX()` | Constructor arguments: one or two services, or else the record `StoreServices`. ArchUnit refuses a getter of a service on a snapshot, loader, write or repository state. |
| `ColdPoolPrefetch` | `RepositoryState.startTransfer` |
| `PathMatcher`, and the walk in `StoredIds` | `TreeWalker` |
| The loops around pool writes | `PoolTransaction` |
| `callRelocating` around single reads | Contents and graph nodes relocate by themselves |

The arguments were derived, not guessed: a throwaway program on the compiler's API found each use of a getter, and propagated it to the
constructors and their callers until nothing changed. The p50 and p90 of every count of [the cold requests](cold-round-trips.md) stayed the same.

## What was left as it was

- Locations do not relocate by themselves. Whether a number is live must be answered for the snapshot that a write's conditions name.
- The loader has single-object reads, since a delta chain is resolved one entry at a time. Callers load a batch first.
- `TreeDiffer` and `PathHistory` compare trees of a spooled pack, which have no numbers yet, so they do not use `TreeWalker`.
- The event mark and the recovery check belong to `PoolWrite`, since a write without a retry needs them too. The writes to name, ID and event partitions use `Backoff` directly.
- "Epoch" now means a tablet's epoch, and the pool's cell is the control cell. The replicated table still has a map epoch and a recovery epoch.

Round trips are counted by a proxy around the tables and not in the loader, so that the count includes the reads of names and all writes.
