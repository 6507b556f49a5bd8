# Running MicroRaft without blocking on the disk

## Problem

Every Git request makes a linearizable read, mostly of one partition that also takes 2,000 writes a second. MicroRaft flushes on the group's executor, and confirms reads through appends, of which one per follower is in flight. So a read waits for the fsync of the leader and of a follower. A thread for each of 25 groups is also too many for a small node.

## Choice

- `flush` only starts the write. The replica delays what would reveal it: a follower's response, a vote, and on the leader the delivery of acknowledgements. All groups then share one thread and one fsync.
- Reads use our own read-index round, which asks one follower for its term and touches no disk. In the simulation, a read completes while a write waits for a 400 ms fsync on the leader or on the only follower.
- MicroRaft's periods are whole seconds, so its clock runs at twice the real rate.
- A partition is indexed by version as well as by key, since most reads ask for what changed.

Leader leases would save the round, but rest on clocks. The blocking design was not built for comparison.

## What MicroRaft 0.9 needed

| Problem | How we knew | Handling |
| --- | --- | --- |
| A refused pre-vote does not raise the term. With one voter down, a voter with a higher term and one with a longer log refuse each other forever. | Seed 18 of the first 200 schedules | Adopt the refusal's term. This is our one call into `RaftNodeImpl`. |
| A replica terminates on replaying its own removal, even if a later entry adds it again. | The chaos run, with real processes. The simulation had missed it. | A removed endpoint is never added again. |
| If the target of a leadership transfer is removed, the transfer throws and never ends. | 5 of about 800 further schedules | No membership change during a transfer. |
| `nextIndex` falls by one per round trip. | 2,532 messages to catch up on 2,500 entries | Deliver the predictable failures locally: under 200 messages. |
| Restoring a learner whose snapshot names it as a voter uses the store before it is set. | Reading the source | Restore it as a voter. |
| Two snapshots close together move the start of the log back over dropped entries. | Reading the source. No test reproduces it. | Keep snapshots apart. |
| A leadership transfer with uncommitted entries refuses writes for a heartbeat period. | Reading the source | Drain first. |

## Do the tests notice?

Fourteen faults were planted one at a time, such as an acknowledgement after one replica, a read without confirmation, no watermark, no deduplication and catch-up from one source. Eleven were caught. The pre-vote test was wrong: its stale voter was still a candidate, whose vote requests spread the term. It now restarts that voter, and fails without the fix. Dropping the joint quorum of a move passed the placement scenarios, so quorum intersection is now checked exhaustively. The third miss is the snapshot spacing above.

## Bounding the log by bytes

MicroRaft keeps a tenth of its snapshot interval on the heap, 819 entries here, and snapshots must be at least that far apart. An entry may be 1 MiB.

| Option | Result |
| --- | --- |
| A shorter snapshot interval | Not built. A busy pool would serialize its whole state several times a second. |
| Truncating the log after a snapshot | Not possible: `RaftLog` truncates only when it is given a newer snapshot. |
| Entries whose bytes can be evicted | Chosen. The operation of an entry is a `LogCommand`, which reads the store once it is applied, durable and 256 KiB old. A restart loads no command. |

A follower that is further behind costs the leader point reads on the control thread, at most 1 MiB per append.
