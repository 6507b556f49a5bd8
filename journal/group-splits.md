# Splits of metadata groups

## The problem

There were 24 metadata groups for ever. At most 72 nodes could serve metadata and 24 could lead, and at 10 million repositories a
group would hold a gigabyte or more, which one snapshot must carry.

## The design

[The manual](../docs/replicated-table.md#splits) describes it. Only the chosen side of each question was built, so these reasons
are arguments, not measurements.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does the child get its cells? | It takes a key range where it lies, since cells are stored under their root's ID. | A local copy stops half a group for as long as it takes. A copy through the child's log needs rounds of catch-up that track deletes. |
| What does that cost? | Two replicas on one node must never overlap. A replica's record has its depth, and one write narrows it and creates the child. A new replica of a group that has split starts from a snapshot, never from index 1. | |
| What if a follower skips the split by a snapshot? | It becomes an empty voter of the child that starts no election. | Joining under a new endpoint would count as a lost disk, so one more loss would stop the child. |
| What if the followers that committed the split skip it? | They cannot: a follower with the entry in its log applies it before it takes the snapshot. | Keeping the parent's log until the child has a quorum fails when a leader has itself started from a snapshot. |
| Who answers a retried write? | The parent, which keeps the outcomes. Its `MOVED` is a log entry, and proves that no copy was or will be applied there. | Copying the outcomes: a client could not tell which group has expired one. |
| How does a client learn of a split? | From the parent's answer, even if its map is newer | From the map: the child would not see the client's position, and so miss a loss from before the split. |
| How does the feed find a new outbox? | The read of the parent's outbox raises the tablet count, and the reader then reads the rest. | A count that is seconds old would put earlier changes after the cursor `now`, and hide them from a backup. |
| What does a recovery do to a replica from before the split? | It splits, and its half of the child is no member. | An initial member could contradict one that applied the split at another index. |
| What is the child's size? | Exact, from 64 counters in the summary | Half of the parent's is wrong for a large pool, and a scan takes seconds. |

## Results

The slowest read of a moving partition during a split, in the simulation with an idle cluster and 8 seeds:

| | Slowest read |
| --- | --- |
| All members of the child may become candidates at once | 13 to 19 ms in six seeds, and 483 ms in two, where the votes were split |
| `FirstElection` | 18 to 20 ms |

Three nodes and a client in one JVM held 200 MB of cells, and served 500 requests a second, half of them writes. The 24 splits from
24 to 48 groups took 1.5 s each, most of it waiting for the planner's tick, and none of 17,979 requests failed. The slowest took
725 ms, against 367 to 1,622 ms in the periods without splits. That was before `FirstElection`, and the machine had a load of over
100 on 32 cores, so these latencies say little. Throughput on more than 24 nodes was not measured.

## What went wrong

- One seed of the first 160 lost two groups' quorum. A node with an old map answered a join request for a child with `INVALID`, as
  for any unknown tablet, and the sender took that for its removal and deleted its replica. Such a node now only refuses.
- Two tests of a skipped split passed without the code that they test: the leader had kept its log for the follower, so no snapshot
  was sent. They now wait for that to end, and fail without it.
- The import read a snapshot's first chunk before that was durable.
- An outbox's name hashes to any half of its group. Its keys now have the group's own suffix, which no split takes away.

## Tests

The table simulation passed 400 seeds with splits beside random faults, half of them started by growth. A crash of each node at
each of its writes during a split failed no request. One chaos seed passed with requested splits and 10 faults, and one with 9 faults
and `tablet_split_size` lowered to 8 KiB, in which growth split the 24 groups into at least 60. The store simulation splits a tablet
after every tenth round of a client, and reports the count as late as the contract allows.

## Next steps

1. Measure throughput and the heap on a cluster with hundreds of groups. Each feed poll and GC poll reads every outbox, and
   `SlownessDetector` pings every host of a node's groups, so both grow with the count.
2. The protocol of all groups still runs on one thread per node. `RaftHost` and a split's write rely on that thread to keep the
   ranges disjoint, so the groups of one root should share a thread.
3. Splits run one at a time and delay the balancing of load, so a new cluster of 200 nodes takes minutes to get its 200 groups. It
   could be created with them.
4. Linear hashing splits the next group, not the largest or the busiest, and moves count groups, not their bytes.
5. Random schedules do not combine splits with `recover-tablet`; only chosen sequences do. If a recovery of the parent keeps an
   uncommitted entry from before the split, the survivor's half reports that position, and can halt a healthy child.
6. A recovery of the placement group from a map that lacks a split makes the planner repeat that split. No test covers it.
