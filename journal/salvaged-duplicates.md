# A salvaged pack had an object twice

**Found by** a model tester of the store. git 2.39 refused a saved pack with "duplicate base".

**Cause.** An object that is pushed again after a GC gets a second number. If the bitmap of dead objects is lost, salvage revives the
first, and it saved both.

**Fix.** `SalvagedPack` writes such an object once, and whole, since the deltas of its two numbers could form a cycle.

**Cost.** One more read of the local indexes, and a table of 8-byte ID prefixes in the salvage's heap.

**Test.** `SalvagedPackTest`.
