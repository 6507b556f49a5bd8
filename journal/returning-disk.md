# An intact disk was erased when it returned

**Found by:** a model tester of the replicated table.

**Symptom:** Two nodes started once without their data disks. When the disks were mounted again, both nodes deleted their Raft
logs, and an acknowledged push was lost. The runbook said that recovering a disk loses nothing.

**Cause:** The first write to the empty store raised the watermark by 2^40, so the former store was behind it.

**Fix:** That write first saves the previous watermark in `raft.former-watermark`. A Raft store that has reached the saved value is
intact, as long as the watermark has jumped only once since. The two stores have different endpoint IDs, so to Raft the former
one was paused and the other one is lost.

The content store still counts as having lost writes, since a quorum names it by its node's ID. It keeps its cells, and
`recover-tablet` merges them.

**Regression:** A second model tester saw that the jump hid the rollback of a whole machine: restored from an image and started
once without its disk, the node passed its peers' check, and its stale store then counted as intact. A node now reports its
watermark from before the jump, and a peer's objection disqualifies the former store. That needs a peer that remembers the lost
writes to answer during the run without the disk.

The same tester saw that two former stores could form the old group again after a recovery, and that a removed endpoint
counted as a voter in the reports. The next fix rejected the whole former store once any leader had sent entries to the new one.
In a cluster of over 3 nodes, one group with a quorum thereby deleted the logs of the groups that had none.

**Fix for each group:** `raft.group-watermarks` records which replicas of the former store must not resume: those whose group
has sent entries to the new endpoint, and those that are older than a recovery in the node's tablet map. The second rule is needed
because a recovered group may never admit the node. The store's first write deletes those replicas, and the others resume.

That alone did not make the test pass. The surviving leader had appended the removal of the former endpoint when the new one asked
to join. It could not commit that entry, but elections follow it, so the returning disk no longer counted. A leader of three
voters now confirms its quorum before it appends such a removal.

A model's review suspected that an endpoint that is removed before its successor gets any entry still counts as a voter.
It does not: `hasQuorum` takes the voters from the most complete log. `removedEndpointDoesNotPreventARecovery` covers it.

**Options not taken:** Delaying the first write until every group has a leader elsewhere would stop the repair of a node whenever
one of its groups lacks a quorum. Renaming the logs instead of deleting them would leave files that no command can use. Keeping
them for `recover-tablet` alone needs new report fields, and turns a loss-free restart into a recovery.

**Not covered:** A start without `state_dir` too, or on two different empty directories. The node then cannot know how far its
former store had come. A node that has not learned of a recovery when its disk returns is a lost node with its old data, which
must not return.

**Cost:** Two more files in `state_dir`, and one sync per group when a node rebuilds its Raft store. One more round trip before
an emptied replica is replaced.

**Test:** `ReturningDiskTest`
