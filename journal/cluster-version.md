# The cluster version

## Problem

0.1.0 had no way to run two releases side by side: a new process would write its formats at once.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the version? | In the tablet map, which every process already caches and refreshes | A metadata cell would cost a read, and be unavailable without a quorum. |
| Who knows the processes' ranges? | `finalize-upgrade` asks every storage node, and those know the front ends from their pings. | Registering ranges in the map would make the check atomic, but change the map on every upgrade and rollback. A process that is rolled back between the check and the change refuses to run instead. |
| How does 0.1.0 come to refuse new data? | The store format rises to 2 with the first write. | Nothing else would stop it from dropping the new fields of the map. |

## Test

A cluster written by 0.1.0, with 3 storage nodes, 2 front ends and mutual TLS, was stopped and started with dc9ac6d. Eight stock git clients then pushed, listed refs and fetched without retries, and avoided a front end while it restarted. All processes were restarted one at a time into a build that differs only in supporting versions 2 to 3, then back, and then forward again before the upgrade was finalized. The first two rounds also replaced the cluster secret.

None of 10,164 git commands failed, and the slowest took 2.6 s on an overloaded machine. A clone passed `git fsck`. After the rollback, `finalize-upgrade` refused and named all five processes. After the finalization, a storage node of the older build exited, and one of 0.1.0 refused its store. The test build writes no new format, so this checks the procedure and not any gate.
