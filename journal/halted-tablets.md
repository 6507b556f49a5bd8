# Detecting a loss that no peer saw

## Problem

Nodes A and B acknowledge a write while C is down. B is then restored from a machine image, watermarks included, and A stops. C admits B, the two elect a leader, and a ref moves backward. The front end that acknowledged the push knew better.

## Options

| Option | Result |
| --- | --- |
| Admit a node only when all its peers have answered | Rejected. Two of three nodes could no longer restart a cluster. |
| A client sends the highest version that it has seen | Not enough. A few writes from other clients raise the new history's version past it. |
| Send the Raft term too | Not enough, by reasoning. The lost history may have had an election, and the new one then reuses its term number. |
| Send the version and a random ID of its term | Kept. The state keeps the last 256 terms. |
| Halt in the leader's memory only | Rejected. The next election would forget it. The proof is a log entry instead. |

Replicas are witnesses too, since A may have been only paused. The lost writes are not recovered from A: Raft truncates its log when it rejoins, and the other history may have acknowledged writes of its own by then.

## What went wrong

All simulated tests passed, and the first upgrade of a real 0.1.0 cluster halted all 25 groups. A follower had applied only old entries, which have no term ID, and the leader took that position for a foreign one. `MetadataStateTest` now has that case. The simulation cannot run an older release, so each upgrade needs a run with real processes.
