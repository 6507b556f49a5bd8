# An interrupted salvage saved nothing

**Found by** a model tester of the operator's tools. `cluster salvage` was killed after it had moved a ref, and automatic GC
removed the intact commits above the lost object. The repeated salvage exited with 0 and wrote no pack.

**Cause.** `PoolSalvage` moved refs first, and saved what was then unreferenced. Only its lease kept GC away in between.

**Fix.** Each planned repair names the objects that it drops, and commits only after they are in a synced pack. A first pass
collects them for all members, so that a pool with many forks gets one pack. The second pass saves what was pushed meanwhile.

**Cost.** Each repair of refs is planned twice. A pool can have several packs.

**Test.** `SalvagerTest.savesObjectsBeforeItMovesTheirRef`.
