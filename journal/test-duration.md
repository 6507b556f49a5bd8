# The duration of the test suite

`bin/test` took 17 to 20 minutes on any machine. It had two Maven threads and two test JVMs per module, each module waited for
the tests of its dependencies, and Error Prone ran before every module's tests. The limit is 8 minutes on 32 cores.
[docs/testing.md](../docs/testing.md) describes the result.

## Measurements

These are single runs on one 32-core machine with 125 GiB that other builds saturated. None in this table is on idle cores. CPU time omits
the detached nodes of the system tests.

| Run | Cores | Load average | Wall time | CPU time | Tests |
| --- | --- | --- | --- | --- | --- |
| Before | any of 32 | 13 to 54 | 17 min 11 s | 36 min | 2,175 |
| Concurrent jobs | 16, shared | 19 to 54 | 6 min 17 s | 43 min | 2,176; another change had added one |
| With concurrent seeds and the job of long classes | 16, shared | 41 to 48 | 6 min 5 s | 42 min | 2,187 |
| The same | 16, shared | 55 to 75 | 9 min 9 s | 42 min | 2,241 |
| The same | 16, shared | 80 to 103 | 7 min 13 s | 38 min | 2,282 |
| The same | 2, at a higher priority | 48 to 103 | 27 min 55 s | 33 min | 2,241 |

The seed ranges are unchanged. Each of the later runs failed `ColdPushTest`, `ArchitectureTest` or both, because of other changes.
The 2-core run had at most 6.7 GiB resident, and `StoredFormatTest` waited in it for the ports of another run.

| Job | 16 shared cores, load 41 to 48 | 2 cores |
| --- | --- | --- |
| `compile`, before all others | 30 s | 23 s |
| `system-tests@long-test` | 257 s | 427 s |
| `system-tests` | 243 s | 363 s |
| `lint` | 235 s | 122 s |
| `system-tests@exclusive-test` | 181 s | 147 s |
| `store` | 114 s | 275 s |
| `frontend` | 90 s | 102 s |
| `table-cluster` | 88 s | 157 s |
| The other six | 8 to 25 s each | 5 to 19 s each |

On 32 cores the first eight jobs start together. 42 CPU minutes need at least 80 s there, so the critical path is the compilation
and then one serial part: `ChaosTest` (141 to 172 s), `ClusterLifecycleTest` (149 to 185 s) or lint, whose modules wait for
each other. That predicts 3 to 4 minutes.

Five consecutive runs at 3e088422, on 30 cores of the otherwise nearly idle machine, took 240, 337, 300, 251 and 219 s. The third failed
one test, because of [a race in the SSH server](ssh-exit-status.md) that is now fixed.

## Options

| Option | Result |
| --- | --- |
| One Maven per module after one compilation | Kept. It costs about 5 s per job. |
| `maven-turbo-builder`, which starts a module before the tests of its dependencies | Not tried: version 1.1 did not resolve. |
| One JVM per test class, from one queue | Not built: each system test class would start its own shared cluster of five JVMs. |
| Selecting a module's tests with `-Dtest` | Not built: a pattern can miss a class silently. A profile selects the module instead. |
| Concurrent cases of one method | Kept. `InterleavingTest` went from 175 to 51 s, and the job of `RandomScheduleTest` from 255 to 88 s. The store's seeds already used all cores. |
| A job for the long system test classes | Kept. The last system test ended after 257 s instead of 324 s, with twice the JVMs. |
| C2 and the parallel collector for lint | Rejected: 132 s instead of 171 s, but 484 instead of 300 CPU seconds. No check takes 2% of the profile. |
| Error Prone on changed files only, with `-Derrorprone.excludedPaths=REGEX` | 59 CPU seconds for one file. `bin/test` checks all files. |
| A bound socket as the lock of a port block | Kept. Unlike a file lock, it needs no directory that all users can write, and has exactly the scope of the ports. |

## Failures

- `ChaosTest` exceeded the 5-minute timeout of all system tests once, at a load average of about 70. Its last step had ended after
  296 s, of which the cluster's start took 45 s and the backup check 54 s. It did so twice more, at load averages above 100. It now has
  15 minutes. A second model confirmed that the run's own limits check its promises, and rejected that timeout as the default, since
  nothing else bounds a stalled clone in `StreamedCloneTest`. That test timed out once, at a load average of 200.
- `MergeDifferentialTest` ran 150 merges of git in one script, which twice exceeded its minute under such load. A script now has 25.
- `MetadataHeapSlowSuite` passed unexpectedly on this machine, in release 0.3.0 too. Its initial heap included 22 MB of allocation
  buffers, which it multiplied by 16. `MemoryPoolMXBean.getCollectionUsage` avoids that. The test has since been removed.
- A selected run without `clean` compiled the generated class of a deleted protobuf message, and failed.
- A planted variable `unusedCount` passed lint, because Error Prone exempts that prefix. With another name it failed, as did a
  planted format error and test failure. SIGINT, SIGTERM and SIGHUP left none of up to 72 processes.

## Five runs in a row

6f602187 passed in 212, 258, 432, 396 and 441 s on 32 cores. Other builds and load tests shared the machine from the second run on, at load averages of up to 200.
An earlier series ended at its third run, when another process rebuilt that checkout and deleted its classes.

## Next steps

- Shorten `ChaosTest` and split `ClusterLifecycleTest`. Both start many JVMs. A class data sharing archive might help, but it needs
  jars instead of class directories.
- Lint the modules independently, against the classes of `compile`, once lint is the longest job.
- `.ci/run` still installs its programs before the build.
