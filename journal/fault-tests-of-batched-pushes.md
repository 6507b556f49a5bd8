# Fault tests of batched pushes

A model that wrote none of the code tested the write path that followed 276f34d: group commit, overlapping merges of the ref overlay,
shared reads, cached tokens, parallel compaction, forks of a busy parent, `on_current_tip` and forwarding. No run lost a write, applied
one twice, applied a rejected one, read stale refs or leaked an object. Reading the code found two wrong refusals, which are fixed.

All runs shared 8 cores with each other and with other work, so no time below is a benchmark.

## The promises, and their checks

| Promise | Check |
| --- | --- |
| An acknowledged push, commit or merge is applied once, alone or in a batch (P1) | It has exactly one ref log entry. Stock git clones the log's final state, and `git fsck --strict` passes. |
| A rejected or refused one is never applied, also if it was forwarded (P5) | It has no entry, and every entry has a request. |
| Updates are compare-and-swap, and linearizable (P4) | The log is one chain per ref, respects real time, and never has a ref below a ref. "It has changed" needs a change during the request. |
| Shared and incremental reads are never stale | Each listing equals the log's state at an index within its request, and listings never go backward. |
| A repository serves exactly what its refs reach (P2, P6) | Fetches, REST reads and ref updates name new, rejected, dropped and sibling commits by ID. Each answer must hold at an index within its request. |
| A fork of a busy parent takes effect at one instant | Its branches are one state of the parent's log, after each read that found it absent and before each that found it. |
| Each `on_current_tip` call has its own answer, subject, entry and event | Invalid calls are mixed in. Only they may get a 4xx. |
| The feed has every entry, in order; nothing causes a 500 or a logged error | The feed is compared with the log, and the nodes' logs are searched. |

The chaos run had too few concurrent writers in one pool to fill batches, so a script, which is not in the repository, made these checks. It ran
48 to 900 writers in a parent and two forks, 8 clients that race on refs, 16 to 400 `on_current_tip` clients, readers, forks, GC and compaction. From
the third run on it added pushes of 50 refs, files of up to 1.5 MB and changes of settings. On a record with planted errors, it reported an applied rejection, misordered writes, stale reads and wrong reachability.

## Runs

| Run | Commit | Result |
| --- | --- | --- |
| The script, 7 runs, with 27 kills, pauses, drains and lost disks. One finalized an upgrade from 0.3.0 under load, and ran two detaches. One overloaded a heap of 256 MiB with 1,300 clients. | 94c44ecb to e035cbc6 | No violation in 75,920 acknowledged pushes, 2,462 `on_current_tip` calls and 353 forks. No heap was exhausted. |
| Chaos, the default faults, 5 front ends, seed 72001 | 5e23ef18 | Passed: 46 faults, 11,119 acknowledged pushes |
| Chaos with 15, 9 and 7 kinds of fault, seeds 72000, 72004 and 72005 | 94c44ecb, decb17ab, e035cbc6 | Passed: 6,224 pushes. No checker had to change for forwarding. |
| Chaos `access` and `transports` with `--frontends 5`, and 8 and 6 kinds of fault | 5e23ef18, d91ced14 | Passed, so with callbacks and with TLS |
| 256 writers for 60 s with TLS. A storage node was killed after 31 s, and stayed down. | f8cdd57c | None of 63,209 pushes failed. Stock git cloned 63,209 commits and the 256 acknowledged tips, and `git fsck --strict --full` passed. |
| The store simulation, seeds 200001 to 212000 | 94c44ecb | 3 livelocks. In the one that was replayed, many GCs of one pool preempted each other, which 5e046153 had just fixed. |
| The same, 15,000 and 8,000 further seeds | 5e23ef18, e035cbc6 | All passed. |
| A model tester's separate checker, 5 front ends, 26 faults that include partitions | 5e23ef18 | 2,138 acknowledged writes were linearizable. It reported 6 failed requests. Two are the known clone beside a force push. It does not know forwarding, and the other four had been forwarded to the front end that was killed or paused. |
| 16 black-box cases of earlier bugs in forks, pushes and callbacks | d91ced14 | All passed. |

## Fixed

Each has a test that failed without its fix.

- **A valid `on_current_tip` call got another call's 413** (8df95db1). A follower is built on its leader's memory account. If the first one
  exhausted that, the chain had no followers, and its failure counted as the leader's own. Now only a chain without candidates gives that answer.
- **A shared read passed its caller's cancellation on** (f8cdd57c). A disconnection sets no interrupt, which was all that `SharedReads` tested.
  Forks that shared a read of their parent could get 503.

A wrong guess: the invalid trees that a failed follower leaves in the chain's pack do not fail the leader. The push drops what its refs do not reach.

## Found, and not fixed

None of these gives a wrong answer.

- **Forks of a busy parent can starve on an overloaded cluster.** Beside two chaos runs and 200 writers, three forks did not finish in 60 s and three took
  22 to 28 s. Without the chaos runs, the median was 1 s. The likely causes, from the code: a fork requires the parent's record unchanged, which each
  merge rewrites once a second, and a client that polls its name cancels it after 1 s. A fork whose attempt takes longer then never wins.
- **GC is quadratic in the number of segments.** It rewrites each segment that has dead objects alone, and reads every other header for it, as 0.3.0
  does. With a backlog of 559 segments and a cache of 1 MiB, a GC of 10,000 objects took over 2 minutes.
- **A paused front end holds the pushes that it has accepted from its peers** for the whole pause, up to the client timeout. So a pause now delays
  clients of other front ends.
- **Without a quorum, concurrent pushes into one pool are refused after about three timeouts**: 16 s with `request_timeout: 5s`, against 11 s in 0.3.0.
  That is one run of each.
- **`on_current_tip` through several front ends is slow under saturation**: a median of 1.5 to 5 s beside pushes of 0.4 to 0.6 s. The front ends take turns,
  and a leader whose own call is invalid gives up its front end's turn.
- **From the code only:** `PushBatcher` starts a batch on the scheduler of the request that starts it, and the next batch inherits that. An unbroken series of
  batches is then charged to one subject, and has its priority.

## Next steps

1. Let a fork outlast merges of its parent's overlay, as a push does, and test it with a slow table.
2. Let GC compact a backlog of small segments first, or compute the external bases once.
3. Add `on_current_tip` calls to the chaos run. Only the script sent them under faults, and it had no partitions.
4. Cut the links between front ends, which no run did: the proxies are only in front of storage nodes. Batches under a real power loss are untested too.
