# Catch-up, anti-entropy, moves and splits of content tablets

## Catch-up needs a new epoch

Copying the union of both peers looks sufficient, and is not. B acknowledges a write and loses its disk, while the copy for A is still in flight. B catches up from A and C, which both lack the write. A then acknowledges it, and the client has two acknowledgements for one copy. A timeout would make this unlikely, but safety must not rest on a clock. So a store that lost writes gets a new ID, which raises the epoch of its tablets, and acknowledgements count only within one epoch. `acknowledgementOfLostDiskDoesNotCountTowardLaterQuorum` fails without it. The cost is that catch-up needs the placement group.

## Anti-entropy

| Option | Why not |
| --- | --- |
| Compare keys or Merkle trees | Costs a scan of all data, or a read before each write to keep digests right under retries. |
| A log of keys that each peer checks | Two more lookups per cell and replica: 48 million for an import of 8 million objects. |
| Hints kept by the client | Lost when a front end dies. |
| Hints stored with each batch, compared by batch ID | Chosen. A healthy peer costs one ID comparison per batch. |

Only the last was built. It writes each key three times to the write-ahead log, but as two large values per batch.

Hints are lost with a disk or a move, and we first left that to a daily key comparison. Six of about 800 simulated schedules then ended with a replica that lacked a cell. A replica that has caught up now leaves its peers a hint to compare keys with it. That triples the keys scanned for a move, but copies no extra value.

## Moves use joint quorums

The starting design sealed the old epoch, copied, and then activated the new one. That blocks writes meanwhile, and indefinitely if the placement group fails between the steps. With a majority of both replica sets required during the move, the tablet serves throughout, and a stalled move costs only a fourth copy of each write.

## Splitting early was a mistake

The first planner split at 16 MiB, to spread a large pool's index over many nodes. On 6 nodes the ageing benchmark then measured 141 storage requests per small push, since its 24 keys fell into many tablets, and 9% of storage CPU went to moves.

Three replicas of one tablet on N nodes carry at most N/3 times the mean load, so a small cluster gains nothing from such a split. A tablet now splits at 1 GiB, or when its table is busy and it gives its nodes 2.5 times the mean. Combining one node's tablets into one request was the alternative, but that helps only while there are few nodes. A pool that was hot once stays split, because tablets do not merge.

The same run showed 1.3 read repairs per push on a healthy cluster. A push reads its rows right after writing them, while the third replica is still syncing. A row read now does not repair a node to which its client has a write in flight.

That exception was removed again when a push's write and read [became one request](table-cpu-per-push.md).

## Ready too early

The chaos run restarted a node that had missed an import. It was ready after 4 s, and a verify 8 s later still repaired 94 copies. A failed pull of hints had counted as an empty one, and pulls failed because tablets were splitting. Hints of the last 2 s were not listed at all. A starting node now lists all hints of each reachable peer, and is ready only after a final page from each. The price is that a node restarted with a full disk is not ready until it has space.

That change made `antiEntropyComparesOnlyTheMissedKeys` fetch 14 keys for 10: the first pull used a stale map, and good copies were discarded because the peer had another epoch. Only "absent" depends on the epoch, so they are now kept.

Reading that code showed a worse fault. A store that has lost writes forgets so with its first write, which must therefore be the one that changes its store ID. But a node served pulls of hints before its admission, and a pull deletes hints. A rolled-back node that then crashed came back as intact, and could report an acknowledged cell as absent. No seeded schedule had hit this. `rolledBackNodeThatCrashesBeforeItsAdmissionStillCatchesUp` reproduces it, and such pulls are now refused.
