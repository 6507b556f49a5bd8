# A full node applied no delete behind 4,096 refused writes

**Found by** a model's review of the code, and reproduced in the simulation.

**Symptom.** Before `finalize-upgrade`, a node below `min_free_disk` never applied the missed deletes that would have freed its space.

**Cause.** A page lists 4,096 hints. `PullHints.after_sequence` skips deferred ones, but release 0.2.0 refuses that field, so it was sent only from cluster version 3.

**Fix.** A node states in its answers to pings that it accepts the field. Nothing is stored, so a rollback is unaffected.

**Cost.** One field in `Pong`, which 0.2.0 ignores. A delete that only peers on 0.2.0 hold waits until one is upgraded.

The classes of release 0.2.0 were run on the three new fields of pings and their answers. They accept `Ping.abandoned_node_id`, `Pong.supports_hint_paging` and `Pong.unregistered_addresses`, and refuse `after_sequence`. By reading, none of the three is stored, and a pull that a rolled-back peer refuses is repeated after its next ping.

**Test.** `FullNodeTest.missedDeleteIsAppliedBehindMoreThanOnePageOfRefusedWrites`, at cluster versions 2 and 3.

The review also suspected that a deferred hint restores a deleted cell. A hint holds only keys, so it restores a cell only while a peer still has it, which `ContentTable.delete` allows. `deferredWriteRestoresNoDeletedCell` passed without any change.
