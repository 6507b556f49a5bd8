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
counted as a voter in the reports. The former store is therefore rejected once a leader has sent entries to the new one, or
a recovery has chosen it.

**Options not taken:** Delaying the first write until every group has a leader elsewhere would stop the repair of a node whenever
one of its groups lacks a quorum. Renaming the logs instead of deleting them would leave files that no command can use.

**Not covered:** A start without `state_dir` too, or on two different empty directories. The node then cannot know how far its
former store had come. And one group that admits the new store rejects the former one for all groups, although another may have had
no quorum. A fix needs a record of each group in `state_dir`. `returningDiskKeepsGroupThatHadNoQuorum` is expected to fail.

**Cost:** One more file in `state_dir`.

**Test:** `ReturningDiskTest`
