# `remove-node` gave up a last good copy before finalization

**Found by** a model's review of [the earlier fix](last-good-copy.md), and reproduced in the simulation.

**Symptom.** At cluster version 2, `remove-node` without `--accept-data-loss` finished while the removed node was down with the only good copy of a chunk.

**Cause.** The consent is a field of the tablet map, which may be written only from version 3. Finalization needs the dead node removed first, so every removal counted as consent.

**Fix.** Before version 3, the command names the node in a ping to every node, every 500 ms until the removal ends. A node keeps that consent in memory until the named node answers. Nothing is stored, so a rollback is unaffected.

**Cost.** One field in `Ping`, which 0.2.0 ignores. If the command is interrupted and a destination then restarts, the move waits until the command is repeated. A destination that runs 0.2.0 waits for no copy.

**Test.** `LastGoodCopyTest` runs at versions 2 and 3. `removalWaitsForTheGoodCopyUnlessItsLossIsAccepted` failed at version 2.
