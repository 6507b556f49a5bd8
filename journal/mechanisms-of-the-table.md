# Mechanisms of the replicated table in 0.4.0

The rules and constants behind [the replicated table](../docs/replicated-table.md), as of commit 510cc14b. The code has the current values.

## Content tablets

| Operation | How it works |
| --- | --- |
| `write`, `delete` | Goes to all replicas, and returns when 2 have synced it at the same epoch. Concurrent writes share an fsync. |
| `read` | Asks one replica: the one in the client's zone, or else one chosen by the key. Checks the value on the caller's thread, with the caller's verifier or else the writer's CRC-32C. Asks the next replica for a missing or corrupt copy, and rewrites that copy. |
| `readRanges` | Like `read`, for parts of values, each with its own 64-bit checksum. One request reads up to 64 ranges of a tablet. After a missing or corrupt copy it reads the whole cell elsewhere, and rewrites that copy. From cluster version 4. |
| `readBulk` | Like `read`, into arrays that the caller supplies and reuses. One request reads up to 16 cells of a tablet, over a connection of its own. The caller's check gets a 64-bit checksum of each value, computed as it arrives. |
| `readRows`, `scanKeys` | Merges the answers of 2 caught-up replicas. `readRows` rewrites what one of them lacks. |
| `readRowsFromAny` | Asks one replica. It suits a caller that can validate a hit, and takes a miss to a quorum. |
| `writeAndReadRows` | A write in which each replica first reads the rows, including the cells of such writes in progress. Of two writers of one row, one sees the other. It needs 2 caught-up replicas. |
| `repair` | Every available replica verifies its copies. A cell is reported lost only if all replicas answered. The report names each replica that failed, took over 2 s or refused a repair. The count of repaired copies includes those that the destination of a move still lacked. |

A read asks one more replica after 10 ms (a bulk read after 50 ms), or after 4 times the recent mean latency if that is longer. The client then avoids the slow node until it answers a ping, is ready and does not [report that it is slow](../docs/replicated-table.md#slow-and-partly-reachable-nodes). It prefers a slow node to one that is catching up, and that to one that answers no ping.

| Background work | What it does |
| --- | --- |
| Anti-entropy | A replica stores a hint for each peer atomically with each batch. A peer lists the batch IDs after its next ping, once they are 1 to 2 s old, and fetches only the batches that it missed. A restarted node is ready, and its replicas count as healthy, only once it has applied the hints of every reachable peer. Those writes may use a quarter of `min_free_disk`. If they need more, the node is not ready, but still applies the deletes and gives up tablets. |
| Catch-up | A new replica, or one that lost data, copies the union of two caught-up replicas. Cells of up to 128 bytes arrive with the scan of keys, and larger ones are fetched only if they are missing. Hints may have been lost, so it then tells its peers which keys they disagreed on. |
| Scrubber | Verifies every local cell at 8 MB/s, from 5 s after start. It then rests 20 times as long, from a minute to a day. Once a day it also compares keys with the peers. |
| Space reclamation | Rewrites a value file that is half garbage, and then the sparsest others until at most 20% of all value bytes are garbage. Compacts RocksDB fully once deletes amount to half of it. After 10 s without a content write or delete, both limits are 1%. |

Repair gives up on a corrupt cell only when every replica has answered without a good copy. Until then a hint is kept and a catch-up stays incomplete; both copy the other cells, and try again every 5 s. The only replica that they do not wait for is one that [`remove-node --accept-data-loss`](../docs/runbook.md#a-storage-node-is-down) has named and that has been unreachable for `dead_node_timeout`.

Repair copies at most 100 MB/s per node, and pauses at least as long as each step took.

## Metadata tablets

The groups run on MicroRaft, with [some workarounds](microraft-workarounds.md). All groups of a node share one thread for the protocol, which reads no disk, and one fsync. Their state machines run on a pool of up to 16 threads, each group on one at a time. Leadership returns to a restarted node once that node has been ready for 10 s.

- **Reads** go to the replica in the client's zone. A follower asks the leader for its commit index, and answers once it has committed that far. The leader confirms its term with one follower. Either way, concurrent reads share that round trip, none waits over 5 ms for an earlier one, and no clock is trusted. A follower that lacks the newest entry gets it only after its current fsync; no other read waits for one. A small read of cached cells is answered on the protocol's thread. Before cluster version 4, only the leader answers.
- **Elections** start 1.5 to 2 s after the last heartbeat, or sooner after a failed probe. A follower probes the leader when a read index is 40 ms late, or when a client brings it a write that the leader has left unanswered. A probe times out after 250 ms, or after 3 times the longest recent round trip if that is longer. A leader that still answers one follower keeps its role.
- **Commits** need two durable copies. Outside a move these can be both followers', so a write does not wait for the leader's disk until that is 4 MiB behind.
- **Writes** carry an idempotency ID whose outcome is replicated, so the client can resend them. The client reports when it has finished with an ID. A group keeps up to 32,768 other outcomes, and never applies a retry that is older than those.
- **Batches** put several conditional writes into one log entry, from cluster version 4. If the first one is applied, each follower is evaluated in order, with a version of its own. So a version is the log index plus the number of earlier followers, plus the skips of recoveries.
- **Counters** are cells of 8 bytes that a write can increment without a read, from cluster version 4.
- **The outbox** is one partition per group, `tablet_outbox/N`. A write to any partition of the group can put cells into it in the same log entry. [The event feed](../docs/events.md) and [the GC queue](../docs/architecture.md#maintenance) poll the outboxes.

### Overload

A group that is asked for more than it can do keeps working at its capacity, and the excess waits in the clients.

| Bound | Rule |
| --- | --- |
| A client's reads of one partition | 3 calls in flight, or 1 after an answer of over 128 cells. The reads that wait share the next call, which asks for each range once, from the oldest version that any of them needs. |
| A client's writes to one group | 4 to 128 in flight, in inverse proportion to the backlog that the leader reports. A write that has waited for 7/8 of `request_timeout` fails, and is known not to have been applied. |
| A client's retries to one tablet | A burst of 64, two for each success, and 40 a second |
| A replica's reads | 16 are ahead of a committed entry at most. One that has waited for 3 s is refused, and so are all beyond 16,384. |
| A leader's writes | It refuses those beyond 1,024 entries or 8 MiB, without parsing them. |

### Cells, checkpoints and snapshots

A group keeps its log and its cells in the node's Raft store. Applying an entry changes only the heap. After 128 KiB or 2,048 entries, one write stores the changed cells with the applied index, as a **checkpoint**. A restart applies the log after it. A cell that is put and deleted between two checkpoints never reaches the disk.

| Memory of a node | Bound |
| --- | --- |
| Cached cells, evicted by partition | A quarter of `memory_budget` and 1/16 of the heap. It can reach twice that while idle groups keep their part. |
| Changes that no durable checkpoint has | About 128 KiB per group. A group waits for its disk at 4 MiB. |
| Log entries on the heap | Per group, the uncommitted ones, the last 256 KiB of committed ones, and up to 8 MiB that wait to be applied |
| Outcomes of writes | 32,768 per group |
| The Raft store's block cache, with its filters and indexes | 1/8 of `memory_budget` |
| The Raft store's two write buffers | Each 1/16 of `memory_budget`, and at most 64 MiB |

A query that would load more than twice the size of the cache, and at least 16 MiB, is refused as invalid. A delete reads its whole range, caches at most 8 MiB of it, and holds the deleted keys on the heap until the next checkpoint. The cache records which key ranges and versions of a partition it has completely, so a repeated poll reads nothing from RocksDB. A scrubber reads all stored cells at up to 5 MB/s, from a minute after the start, and rests 20 times as long. A bad checksum makes the node [rebuild the store](../docs/replicated-table.md#a-node-that-returns).

| A follower lacks | The leader sends |
| --- | --- |
| Entries that are still stored. Each replica keeps a quarter of its cells' size as log, and at least 1 MiB. | Those entries |
| Older entries, or everything | Its last checkpoint as a **snapshot**, in chunks of 256 KiB from a RocksDB snapshot, and then the log after it |

The leader keeps the log for a follower that has answered within 10 s, up to 256 MiB plus twice the size of the cells, so writes do not restart a transfer. The follower stores the chunks, imports them into its cells and deletes them. It needs the space of both meanwhile, and is not ready until the import ends. A follower that is 12,288 entries ahead of its checkpoint takes no more until it has applied them.

Until an upgrade is [finalized](../docs/upgrade.md#finalize-the-upgrade), each replica also stores whole snapshots.

### Splits

From cluster version 4, the groups split one at a time, in the order of linear hashing. Groups never merge.

| The next group splits if | Up to |
| --- | --- |
| There are fewer groups than active nodes | 1,536 groups |
| The groups' mean size exceeds `tablet_split_size` | 16 groups per active node, and 1,536 |
| An operator runs `packtable cluster split-metadata TABLET_COUNT` | The same |

A partition's CRC-32C modulo 24 selects its **root**, and the quotient is its **suffix**. A group of **depth** d has the partitions of one root whose lowest d suffix bits equal its own. Its tablet ID is its root, from 1 to 24, plus a million times its suffix: tablet 7 splits off 1000007, and later 2000007.

1. The tablet map adds the child on the parent's nodes. Neither tablet moves until step 4.
2. The parent's leader appends the split to its log. The parent answers later requests for the child's partitions with its new depth, and the client sends them to the child.
3. Each replica applies the entry with one write, which stores its checkpoint and creates its replica of the child. No cell is copied, since all groups of a root share one key space. The child's partitions wait for its first election.
4. The map records that the child has a leader. Either tablet may then move to a less loaded node.

The child continues its parent's versions and history, so no version skips, and a loss is still [detected](../docs/replicated-table.md#a-loss-that-no-peer-can-detect). The parent keeps the outcomes of earlier writes, and its outbox. A read of that outbox reveals the split, so the event feed misses no mark in the child's.

| Case | Result |
| --- | --- |
| A follower needs a snapshot from after the split, and has the split in its log | It applies the split first, so the majority that committed it has the child's cells. |
| It does not have the split | It gets an empty replica of the child, which votes but starts no election until it has a snapshot. |
| A node's replica of the parent has not split yet | The node creates no other replica of the child meanwhile. |
| `recover-tablet` keeps a replica of the parent from before the split | That replica splits. Its half of the child serves only if the child is recovered from it too, so recover the parent first, as the command does without arguments. |

## Slow and partly reachable nodes

Each node pings the other hosts of its Raft groups, or four peers if it has fewer: a quarter of them and at least two about every 0.7 s,
and all every 0.1 s while a sample looks slow. It compares its own latencies with the highest recent ones of those peers. Distant zones and an overload of the whole
cluster raise both, and so make no node slow. Nor does a node's own load, which would follow its leaderships: a late round counts for less the
more CPU time the protocol's thread has had, and for nothing from 30% of a core. Clocks affect only who leads, never a result.

| The node is slow if | Which detects |
| --- | --- |
| In 5 of 8 rounds, the first reply from another zone arrives later than twice the peers' time plus 25 ms. It counts from when the round was due. | CPU starvation, frequent pauses, network delay |
| 3 successive writes to its Raft store each take over 3 times the peers' time plus 50 ms, or one takes a second longer than that. | A slow or hung disk |

A slow node hands each leadership to a follower that is not slow, about 2 to 4 s after the fault began. It still votes and stores
every write. Clients read content from it only if the other replicas fail. It stays slow until 10 s after the last evidence. Each
relapse within 10 minutes doubles that, up to 320 s, and leadership returns 10 s later. No node becomes slow while most of its peers are.

Each client also routes around what only it can see:

| Fault | What the client does |
| --- | --- |
| A leader answers no ping for 250 ms. | It sends metadata writes to a follower, which forwards them. The leader keeps its role. Since cluster version 4. |
| A replica is late with a read, by 10 ms or 4 times the recent mean. | It asks the next one. |
| A leader is late with a write, by 25 ms or 4 times the recent mean. | It sends a copy through a follower, for at most one write in 8. Since cluster version 4. |
| A second replica answers a read first, as behind a saturated link. | It avoids the first for 0.5 s, and 4 times as long after each failed trial, up to 32 s. Bulk reads, small reads and metadata reads are counted apart. |

Packet loss makes no node slow. A read is repeated on another replica, and a write through a follower. A leader whose commit takes over twice
the recent mean sends its appends again, if they are under 32 KiB, and a follower does the same with its request for a read index. [The runbook](../docs/runbook.md#a-storage-node-is-slow-or-partly-reachable) has the metrics and remedies.

## A node that returns

Each write to a node's Raft store or content store has a sequence number. Before acknowledging the write, the node syncs that number to a watermark file in its state directory. The Raft store syncs its next writes meanwhile. Its [pings](../docs/replicated-table.md#network-protocol) also report the number to its peers, which store it every 10 s, with the cluster's ID. A store that is behind either has lost writes.

RocksDB can also lose older writes and keep newer ones, for example with a truncated `MANIFEST`. Each write therefore puts a marker and deletes the previous one. A store with two markers, or without the start record that its marker names, has lost writes too.

| Store that lost writes | What the node does |
| --- | --- |
| Raft | Discards it, and joins each group as a learner under a new endpoint ID. It votes once it has caught up. If the former store then returns whole, as after a start without its mount, it resumes under its own endpoint IDs, except in the groups that have admitted the other store or have been recovered meanwhile. That needs the same `state_dir`, and at most one other store in between. |
| Content | Keeps the cells, registers a new store ID, which gives its tablets a new epoch, and catches up. Until then it does not count toward a read quorum. |

A starting node also compares its value files with the locations in its content store. If a file is missing or too short, the node copies the lost values from its peers, and is ready only once every peer has answered for those that it still lacks.

A store that RocksDB finds corrupt is renamed to `raft.corrupt` or `content.corrupt` and rebuilt in the same way. The renamed store could hold the last copy of something, so the node keeps it until the other replicas of all its tablets are ready. It then deletes the store as soon as it has caught up, or earlier if the free space could not hold a second copy.

### A loss that no peer can detect

If a whole machine is restored from an image, its watermarks return to the past with its stores. The node then asks every peer in the newest tablet map that it can find. If the only reachable peers are stale too, the node is admitted, and a Raft group can elect a leader that lacks acknowledged writes.

Every process that saw those writes is a witness. Each leader's term has a random ID, and each answer names its version and that ID. A client sends the latest such position with every metadata request, and a replica sends its own to each new leader. If the position is not in the group's history, the group logs that fact and **halts**: it refuses all reads and writes, even after a restart, and `cluster status` shows it without a healthy replica. `packtable cluster recover-tablet` accepts the loss and makes the group serve again.

A client forgets its position when it restarts, and a replica stores its own at once, but at most every 50 ms. A replica never gives up the entries up to that position, and one that has been replaced is deleted only after a leader has confirmed it. If a leader lacks them, the replica stops and keeps its log. Of the current replicas, recovery then keeps the history whose last write has the higher version, so it loses nothing if the group accepted no write in the meantime.

Until a witness returns, the group serves its old state. A position that is more than 16,640 terms old is not checked.

## Placement

| Event | Result |
| --- | --- |
| A node starts whose ID is not an initial member | It joins through them, and tablets move to it. |
| `remove-node` | Its tablets move away, whether or not it is running. It is refused if too few nodes would remain, and without `--accept-fewer-zones` if it would give a zone a quorum. |
| A node is unreachable for `dead_node_timeout` | Its tablets are copied to others. If it returns, it is used again. |
| The destination of a content move falls below `min_free_disk` | The move is cancelled. A move starts only to a node that has 1.25 times the size of its incoming tablets above that limit. |
| A node restarts at a new address | It registers the address. Until then, its peers also try the address in its pings and the one in their `initial_members`. |
| Load is uneven | Tablets move to even out bytes per table, and Raft leaders to even out their count. |
| A content tablet exceeds `tablet_split_size` (1 GiB) and a quarter of its table's bytes per node | It splits. |
| A replica of a content tablet reads over 30,000 keys/s on a 10 s average, or less in proportion to a `tablet_split_size` below 1 GiB | The tablet splits at the median of those keys, unless they are one row or a scan, or each node already has two hot tablets. |
| A node has several hot tablets, each with over a quarter of that rate | They move apart, within their zones. |
| The nodes or the metadata grow | [Metadata tablets split](../docs/replicated-table.md#splits). |

A content move has three steps, each of them one epoch or a resumable copy:

1. The map names both the old and the new replicas. Reads and writes need a majority of both.
2. The destination copies from two old replicas that have stored this epoch, and so accept no older write.
3. The map names only the new replicas. The former one then deletes its cells. A node that is being removed first supplies those that only some of the new replicas have.

Tablets never merge.

A Raft group adds a learner, promotes it, and removes the former member. Between the last two steps, which normally follow each other within milliseconds, it has four voters, and two of them usually share a zone. Leadership first passes to a retained replica outside that zone, which finishes the move even if the zone is lost. No write commits in that zone alone. An election among four voters needs three, so if the leader also fails just then, the group waits for the zone or for `recover-tablet`, which loses nothing if the source and the destination of the move are the lost voters.

### Operator recovery

`recover-tablet` makes the best reachable replica of a tablet its only one, after which the tablet is copied to 3 nodes again. For a content tablet, it first copies to that replica every good cell of the other reachable ones, and refuses if it cannot. It loses the writes that only the other replicas had, says which those may be, and never runs by itself. It refuses a tablet that has a quorum, unless that tablet is [halted](../docs/runbook.md#a-tablet-is-halted). The node that carries out the recovery checks that again from inside the cluster, and also refuses if it reaches a better replica or has an older tablet map than the command. The quorum of a Raft group is counted among its actual voters. Recover the placement tablet, whose ID is 0, before any other. A lost node must not return with its old data.

A replica whose state is unknown could be the best one. The command waits up to its deadline, and then refuses, instead of abandoning a node that is not admitted yet, has another epoch of the tablet, or has stopped answering since the recovery of the first tablet began. Only a node that has not answered at all in that time counts as lost.

Recovered metadata can refer to cells that had become garbage, so the recovery of a metadata tablet cancels every content delete that is still under way. It raises the epoch of all content tablets, and a client does not retry a delete across it. A hint records the last such recovery in `deletion_fence`, and its deletes are skipped after a later one.

The versions of a recovered metadata tablet skip 2^46, or 2^40 if the recovery is known to be lossless, so a reader can tell which cells may have lost a change. The tablet map sums the skips in `skipped_version_count`, so a recovery from an empty replica reuses no version. A write can also require that no recovery has followed the read that it is based on.

## Overload and full disks

| Condition | Response |
| --- | --- |
| Content requests in progress exceed a quarter of the memory budget, or 1/16 of the heap | More are refused. Repair traffic is refused at a quarter of that. |
| A content request has been queued for 3 s | It is refused without being run. |
| A group has 1,024 uncommitted writes, 8 MiB of them, or 16,384 waiting reads | More are refused. |
| A client does not read its responses | The node stops reading its requests, and starts none of its waiting reads. |
| A connection has 8 reads of cells in progress and 1,024 waiting | More are refused. |
| A connection's socket has not taken the last value of a bulk read | The next values wait in the page cache, so the connection holds one in memory. |
| Free space is below `min_free_disk` (1 GiB) | Content writes are refused, except those of GC, which may use half of `min_free_disk`. A restarted node may use the first quarter for its missed writes. Reads, deletes, metadata writes and space reclamation go on. Raise it if other programs or nodes share the disk. |
| Free space could not hold a compaction's output, at most 640 MiB | RocksDB's compactions pause. |
| The disk is completely full | A store stops at its first failed write, and with the Raft store the Raft replicas stop. Content reads go on. A node that starts on such a disk waits. |

Clients retry a refused request until their deadline. While a tablet answers none of them, the calls of one client share one retry every 10 ms, so that they do not slow down its recovery. A node whose disk was completely full resumes by itself as soon as there is room for a copy of its write-ahead logs, which is at most about 256 MiB.

The Bloom filters of the content store are outside the memory budget, and take 10 bits for each chunk and each indexed object of the node.

## Network protocol

A node listens on one TCP port. A process opens one connection to it for Raft, metadata and pings, one for content, and one for bulk reads. A node reads content from its disk on other threads than those that serve the network: up to 16 for small requests, and a separate pool for large ones. For a bulk read they only fill the page cache, from which the network thread copies each value just before it sends it. Each side states its node ID and proves that it holds the cluster secret, with an HMAC-SHA256 over that statement and the other side's nonce. A process drops a connection that leads to another node than the one it dialed. Every request also carries the cluster's ID, a random number in the tablet map, and a node refuses the requests of another cluster. A reused address therefore never counts toward a quorum. Checksums detect corruption in transit, but only mutual TLS 1.3 protects against forged traffic.

A process without a tablet map takes the cluster ID that most of its seeds name. If too few answer, it asks all of them and takes the ID with the most answers. On a tie it waits and logs the answers: correct the addresses, and restart it.

A node's peers are the nodes that share a tablet with it, and those of the placement group. With up to 8 peers, it pings each about once a second. With more, it pings them round-robin: 2 per second when idle, and up to 8 while it takes many writes, catches up or has a moving tablet. With 60 nodes, the pings of one peer are at most 30 s apart. The placement leader pings every node each second. The pings that [find slow nodes](../docs/replicated-table.md#slow-and-partly-reachable-nodes) are extra, and carry no sequence numbers.

A node refuses a request with a field, condition or mutation that it does not know, before the request has any effect. It ignores unknown fields of a ping and its answer, so those need no cluster version. A replica that finds one in its log or in a snapshot stops instead of skipping it.

The handshake starts with `PTB` and the protocol version, 2. After it, a frame is a 4-byte size, a `FrameHeader` of `rpc.proto`, and the raw values whose sizes the header lists. The first field of the header holds a CRC-32C of the size and one of the other fields, and a mismatch closes the connection.
