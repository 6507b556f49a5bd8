# Group commit

## Problem

512 writers got about 1,200 pushes a second into one repository, at 12 to 17 ms of server CPU and 14 storage calls each
([the table](where-the-time-goes-after-the-read-path.md)). The goals are 5,000 at 4 ms on one machine with 32 cores, and 15,000 on 128 cores.

## Limits

- **The Raft leader.** One thread applies a group's entries. Without batches it ran for 0.37 of a core at 1,300 pushes a second
  ([measured](small-push-cost.md)), which bounds a pool at about 3,500. In batches, applying took 6.5% of the storage nodes' 0.6 ms per push
  in a profile. That is about 13 µs per replica, or 75,000 pushes a second, if reads are shared.
- **A push's CPU.** The load report counts hashing, ciphers, sockets and one TLS handshake, and gets 0.33 to 0.38 ms for 12 kB. It omits
  zlib, collision detection and about 30 index cells.
- **The machine.** The clients take 2.4 ms per push, since each opens a TLS connection. 5,000 pushes a second on 32 cores leave the servers
  4 ms only if no core is ever idle.

## Design

**A version for each push.** The ref log, the event feed and salvage all order a repository's pushes by cell version, so the
pushes of one Raft entry cannot share one. Two options were rejected on paper: a position within the version changes every cursor, and one
log record per batch cannot have a condition per push. `writeBatch` instead gives each follower the next version. To everything above
the table, a batch is a series of ordinary writes at one instant, and the simulation checks its invariants after each of them.
The count of followers is a field of its own: the existing version offset also tells which positions a recovery has given up.

**The segment is published even if a push loses.** A segment cannot shrink after it is stored. The objects of a push whose conditions
fail are therefore live and unreachable, as after a push and a deletion. Its conflict mutations mark GC as due, and exclude what the
objects refer to from a running GC. No fork can read them, since every read checks reachability.

**Index first** (since [relaxed](#many-front-ends)). A lone push writes its index cells beside its segment, and starts over if an object was a duplicate. In a batch, one
duplicate would void the segment of all, and 9 of 100 real pushes to JGit needed a lookup of duplicates. So a batch takes one more
round trip, and stores only the pushes whose rows had no other cell. Those others retry alone, so one fork cannot make another's pushes fail
twice. A competitor's fence now requires that its segment is not newer than the snapshot, instead of absent, since the cells of an
excluded push carry the ID of a published batch.

**No timer.** The first two writers of a pool run at once, on the old path. Later pushes gather until one of those ends or they are 24, so
batches grow with the load and with the table's latency. Each push encodes its entries on its own thread, and the batch only appends
them. Holes in a batch's numbers make its segment sparse; waiting for the pushes in between would let one cold read stall all.

**Numbers.** An increment replaces the read and compare-and-swap, so it is one round trip beside the push's first reads, and never conflicts.
A block that follows the previous one extends it. A front end wastes at most 256 numbers of a pool into which it pushes once.

**Forks.** A fork required that no branch of its parent had changed, and [paused the pushes](fork-with-stale-refs.md) after two conflicts. Copying
the overlay inside the commit would cost the Raft leader thousands of cells per fork. A fork now takes effect when it reads the
parent, and a marker makes readers of its name wait instead of finding it absent. A forge that polls cannot starve it, since it waits too.

## Measurements

Two builds ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores: 2 front ends, 3 storage nodes, TLS, and the clients.
No answer was wrong, and no acknowledged push was lost. The builds differ in other work on pushes too, so group commit's own share was not timed.

```sh
bin/packtable-bench load local --workload writers --pause-seconds 1 --phases warm-up:40:512,peak:15:512
```

| | 276f34d | 87762dd, with batches |
| --- | --- | --- |
| Pushes a second | 1,340, 1,590, 1,120 | 3,690, 3,860, 3,720 |
| Refused | 2,677, 1,106, 3,356 | 0, 0, 0 |
| Server CPU per push, ms | 13.0, 10.3, 12.7 | 4.2, 4.2, 4.2 |
| Storage calls per push | 13.7, 13.1, 13.9 | 0.42, 0.42, not recorded |
| p50 / p99, ms | 274 / 869, 285 / 767, 406 / 773 | 132 / 253, 127 / 228, 131 / 243 |

A second comparison, with 35 s of warm-up, covers the limit of 24 waiting pushes, cached graph nodes and a shorter delta search. **It shows no gain.**
The host took cores away in three runs.

| | 87762dd | d1b7662 |
| --- | --- | --- |
| Pushes a second | 2,810, 3,760, 4,210 | 3,770, 4,030, 2,960 |
| Server CPU per push, ms | 4.9, 4.2, 3.7 | 3.9, 4.0, 4.3 |
| Stolen share of the cores | 15%, 0, 0 | 6%, 0, 18% |

Where the time goes in d1b7662's undisturbed run:

| | |
| --- | --- |
| Server CPU seconds; limit | 240; 20 |
| Last answer of half of the front ends, of the last; phase, s | 15.11, 15.12; 15 |
| Share of the cores: front ends, storage nodes, clients; waiting for disk; idle | 39%, 11%, 29%; 2%; 16% |
| Disk busy | 65% |
| Requests held: running, waiting for a core, waiting for storage or the client | 12, 10, 299 |
| Mean ms, all / slowest 1%: connection, advertisement, push | 13 / 36, 24 / 44, 89 / 170 |

**The rate of 5,000 is missed.** Servers and clients need 6.4 ms per push together, and a sixth of the cores stays idle although threads wait for one.
In a profile on 8 busy cores, the push itself was a quarter of a front end, with no step above 3%. TLS, sockets and wake-ups were 34%, and compaction 20%.

A client without TLS that reuses its connections pushed tiny commits from 256 writers through 3 front ends, once, at 87762dd. It got 7,270 and 7,580 a second
at 1.4 and 1.3 ms. Beside 16 clients that forked the repository 57 times a second, it got 6,350 and 6,780: 13% and 11% less.

A cold push writes in two round trips, and its numbers come beside its first read. Its 8 round trips at p50 and 12 at p90 (`ColdRequestBenchmark`,
100 commits of JGit, at 5e04615) are otherwise reads.

## Wrong guesses and failures

- Forks without a pause still conflicted: each required the parent's size checkpoint, which concurrent forks replaced. Computing it also took 7% of a
  front end, and the ref layer 5%. Forks now gather for 100 ms and share both.
- Each batch started the next from its own thread, and so inherited the scheduler of the first request for ever. The oldest push of a batch now starts it.
- Batches of up to 1 MiB seemed to explain the idle cores, since a push spent 100 ms in its request. Smaller batches changed neither the idle share nor the rate.
- Compressing random files again took 9% of a front end, more than the whole batch (2%). `Randomness` recognizes them.
- The simulation's new bursts found that front ends with different clocks started ever more GCs of one pool.

## Many front ends

On 24 front ends a pool took 7,750 pushes a second, and with 96 the mean batch had 3 pushes. Tracing every storage call of 5 front ends by its call site showed what a
push waits for. Of 940 calls a second at 560 pushes, 370 read the headers of other front ends' batches: once to learn whether a number is in a segment with gaps, and once whole. The gains below were not timed apart.

| Change | Why |
| --- | --- |
| A record lists its segment's numbers, and a reader of a batch's graph nodes takes only the outline | One small read per batch instead of two. The local indexes of separate blob chunks left the header. |
| Commits are paced by the number of processes in the last second's records | Every commit is a Raft entry, and a segment that all others follow. Pacing by the observed rate was rejected on paper: it delays a few clients of two front ends, and each process's interval would drift. |
| Each batch has its own run prefix | All batches of a pool went to one tablet, which changed every 16 MiB. |
| The segment is stored beside the index write, and again if that excludes a push | Two round trips instead of three. After an exclusion the next batch takes three, since real pushes often have a duplicate. |
| An excluded or conflicting push joins another batch | A change of the control cell made every waiting push retry alone. It ignores its own earlier index cells by their numbers. |
| At most 8 writers per pool, and refusal behind a full batch of 1 s | Slow storage got ever more batches. |
| Paused pushes share their reads | Each polled the leader 20 times a second. |
| Compactions [leave blob chunks unread](chunk-reuse.md#unread-chunks), and only copy in a saturated pool | They were 22% of the front ends' samples, and are 2%. The two profiles had 4 front ends and 1. |

The command above with 35 s of warm-up, alternately on 32 cores. The candidate includes other work on the table, and its runs waited 33 to 100 s for the host's cores, against 2 to 9.

| | 86787ad0 | 43d2d97b |
| --- | --- | --- |
| Pushes a second | 4,250, 4,510, 4,600 | 4,440, 3,920, 4,210 |
| Server CPU per push, ms | 4.09, 3.85, 3.74 | 3.36, 3.78, 3.40 |
| Chunks read per push, kB | 32, 51, 39 | 12, 12, 10 |
| p99, ms | 210, 189, 189 | 377, 211, 675 |
| Idle cores; disk busy | 17% to 18%; 65% to 69% | 22% to 27%; 66% to 72% |

**CPU fell, but the rate did not rise, and 5,000 is still missed.** That build let a batch grow to 1 MiB whenever two writers ran. My guess is that its 87 clients then compute in a burst, since
10 threads waited for a core while a quarter of the cores were idle. A batch now starts at 24 pushes again unless it is paced. That was not timed. In two runs, most of the slowest 1% fell into one second, for no known reason.

I also guessed that 4 event loops limited a front end. With 9, a connection takes 6 ms instead of 10, and the rate is no higher.

With the `busy` workload on 96 front ends of 2 cores, this pacing and the table's bounded reads together ended the collapse: 1,000 pushes a second held, and 3,000 offered gave 1,740. The pool's index tablet was the limit.

## Where the 32 cores go

The first command above, with 35 s of warm-up and 10 s measured, shortly before 0.4.0. Two runs gave **4,170 and 4,660 pushes a second, at 3.8 and 3.4 ms** of server CPU, with a p50/p99 of 116/222 and 104/196 ms.
The table is of the second. The processes' cores are from the scheduler's counters over 5 s, and their parts from a profile of the next phase.

| | Cores | ms per push | Parts, in cores |
| --- | --- | --- | --- |
| Clients | 8.2 | 1.7 | TLS 3.0, sockets 2.0, parking and waking threads 1.1, building packs and the rest 2.1 |
| Front ends | 11.7 | 2.5 | The push, with zlib, hashing and its batch 3.4; TLS 2.8; sockets 1.3; Netty 1.1; parking and waking 0.9; GC 0.5; maintenance 0.2; the rest 1.5 |
| Storage nodes | 4.3 | 0.9 | RocksDB and its system calls 2.5, the table's code 1.0, the rest 0.8 |
| Waiting for disk; stolen | 1.0; 0.6 | | |
| Idle | 6.4 | | |

**5,000 is missed, and a fifth of the cores stay idle while threads are ready to run.** With no idle core, 5.1 ms per push would give 6,200. At any time, about 11 of the clients' threads and 12 of the front ends' were waiting for a core.

| Suspect | Measurement |
| --- | --- |
| The disk, which is 70% busy | With all data in tmpfs: 4,600 a second, and 19% idle. |
| One saturated thread | None of the listed ones used over 0.31 of a core. A content store's committer was runnable for 59% of the time and in disk wait for 30%, but in tmpfs it slept for 56%, at the same rate. |
| Too few writers | 1,024 got 3,430 a second, in a phase of 6 s after the profile. |

What remains is that work arrives in bursts, one per batch, or that this virtual machine is slow to move a woken thread to an idle core. The two were not told apart. No cheap gain was found: in a profile on 8 cores, no step of a push had over 3.5% of a front end.
TLS and sockets take 9 cores, half of them the clients', and a new connection per push is the workload's rule.

**Beside forks and clones.** 256 writers pushed files of 100 bytes without TLS over open connections, in one run. Four clients forked the repository 12 times a second for three periods of 8 s. In the last, stock git also made two mirror clones of 274 MB.
The five measured phases of 8 s had 5,320 to 5,560 pushes a second. Those periods were not aligned with the phases, but fell mostly into two of them, so the cost is at most about 5%.

## Next steps

- Trace the scheduler during the run on 32 cores, to tell bursts from slow wake-ups.
- In the profile on 8 cores, one major compaction searched random files for deltas, with 22% of the front ends' CPU. It had probably started before the pool counted as saturated.
- A push that outlasts two merges of the overlay retries. On a starved machine, with 400 ms per storage call, lone commits were attempted twice as often as pushes succeeded. The merge interval should follow the pushes' duration.
- A thin push looks up each base in the index, and reads 155 to 270 kB of chunks on 96 front ends. [push-reads.md](push-reads.md) traces those reads.
- A pool's index rows are adjacent. Spreading them by key would cost each small pool's push several calls, so it needs splits by load.
- The chaos run's bursts form batches only if their pushes overlap, which it does not check. Only the simulation crashes a batch at every step, and nothing tests a stall of 10 s in its queue.
