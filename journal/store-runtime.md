# One runtime for the store

## The problem

The table has run under a seeded simulation from the start, and its replication logic has held. The store read the system
clock, drew from global random sources and started threads in a dozen classes, and `StoreContext` gave 51 files access to
everything. No interleaving could be replayed, and that is where pushes were lost.

## Decisions

- **One blocking primitive.** `StoreRuntime.await` is the only way to wait. Sleeping, joining workers, sharing a cache
  load and `Mutex` are written on it once, so a simulation implements two waits and three ways to start a task. Monitors
  that were held across a table call (number allocation, leases, a thin pack's bases) became `Mutex`es.
- **Thresholds are an enum on the runtime**, not components of `StoreOptions`. No operator should set them, every class
  that has one already has the runtime, and `exceeds` lets the simulation count both sides without a second call.
- **`Pool` still hands out its chunks, index and caches.** Passing those separately was tried on paper: about 40 read-side
  classes would each take the same four arguments beside the pool that they belong to. What only writers need (the number
  allocator, the memory budget, the options, the raw tables) is now passed to those who use it.
- **`PoolCell<T>` declares codec and chunk references.** Results are looked up by kind instead of by the position of the
  query. The sweep, salvage and the check for cells of a later release all iterate over the same declarations.
- **CPU tasks share one bounded pool**, where parallel loops used to start new threads. When it is full the caller runs
  the task, because loops nest and a queue could deadlock.

## Left as it was

An `int` in `ingest` can still be an entry, a handle, a key or a number, since those arrays have millions of elements.
The cell version is still a pushed segment's rank and the ref log's sequence, because format 1 stores it so.
