# Shared reads

Every poll makes a linearizable read of its repository. 100,000 polls a second of one repository would be as many reads on one Raft leader, and the fleet did not hold 20,000.

A caller cannot use a read that is in flight, since a push may have been acknowledged between its start and the caller's arrival. So callers queue for the next read, which starts when
that one ends. A front end then has one read of a repository in flight, and a leader that slows down gets fewer reads.

| Level | Decision |
| --- | --- |
| Equal queries of the table | Not built. A query names the last version that the process has seen, so on a moving repository they differ. |
| A pool's snapshot | Built first, and dropped for the same reason once refs were read by their changes too. |
| A repository's state, and a name's reservation | Built. The callers also share the decoding, the refs and the reachable set. |
| Different members of one pool | Not built. At the rates of a fleet, a front end rarely has two such requests at once. |

The price is up to one more read of latency for a caller that finds one in flight. The wait ends after 20 ms, so a distant region or a failed leader costs no more than that.
A failure of storage is shared, or each caller would wait for a timeout of its own in turn. An interrupt of the caller that runs the read is not.

A waiting poll holds a slot. 16 slots per core would have allowed 500 polls a second of one repository on 2 cores at 40 ms per read, so there are now 64.

Joining the read in flight, planted as a bug, failed the store's simulation within 60 seeds.

**No gain is measured yet.** With one front end, 800 polls a second and a leader on the same machine, reads seldom overlap: the storage nodes took 0.41 to 0.48 ms per poll with sharing, and 0.41 to 0.46 without.

## Next steps

- Measure 100,000 polls a second on a fleet.
- 195 front ends can still keep 195 reads queued on the leader, in front of the pool's pushes. If that shows on a fleet, pause between the reads of a key in proportion to their latency.
