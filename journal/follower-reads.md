# Follower reads

## Problem

Every read of a pool went to one leader, which also orders its writes. On [the fleet](where-the-time-goes-on-the-fleet.md) that was a machine with 2 cores,
and the limit of 190 front ends. A client outside the leader's zone also paid two round trips between zones: its own, and the leader's confirmation.

## Design

A client asks the replica in its zone. A follower asks the leader for its commit index, once for all reads that arrived meanwhile.

- **The leader needs no confirmation for that.** The request carries the follower's term, and left after its reads had arrived. Among three voters, the two are a majority.
  So a read takes four hops, as before, and only two of them cross zones. With four voters, or for a learner, the leader confirms as usual.
- **The follower commits by itself.** MicroRaft sends a follower nothing until it has acknowledged the last append, so each read after a write would wait for a sync.
  An entry of the leader's term at the read index proves that the logs match.
- **Term numbers are used again after a loss**, so the reply has the term's random ID, and the follower answers only from a state with that ID.
  It refuses a client that has seen more, and the leader then halts the group.

| Not built | Why |
| --- | --- |
| The client asks the leader and a follower at once | It saves one hop within a zone, doubles the calls, and leaves all cells on the leader. |
| Leases | No safety property may rest on a clock. |

## The limit, and the costs

A small read costs a replica one receive, one send and their TLS records: about 16 µs by the load report's count of a small exchange. Three replicas with one protocol thread each
could thus answer 190,000 calls a second. 190 front ends with 3 calls each in flight need only 5,700 to stay within 100 ms, whatever the rate of polls, since those share the calls.
The measurements are [with those of the overload](metadata-overload.md#measurements); this change was not timed by itself.

- All three replicas now cache the partitions that are only read, so a node's cache holds a third as many of those. That was not measured.
- Three replicas share their round trips less than one did.

## Checks

The table's simulation now reads from another client right after each acknowledged write, and in bursts that share calls. A follower that does not wait for the index,
planted as a bug, failed 23 of 40 schedules. One that joins the round in flight failed none of them, so `FollowerReadTest` has that schedule, and fails with either bug.
