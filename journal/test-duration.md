# The duration of the test suite

CI took 22 to 34 minutes on 2 cores, and the target is 20. These are single runs of `bin/test`, pinned to 2 cores of a faster,
shared machine.

| Suite | Wall time | System tests |
| --- | --- | --- |
| Release 0.2.0, one test JVM per module | 14 min 20 s | 8 min 15 s |
| With most new tests of 0.3.0, two test JVMs per module | 14 min 16 s | 7 min 55 s |

The first run reported 14.7 CPU minutes, which suggested that one core was idle. That figure omits the detached nodes of the
system tests, so the guess was probably too optimistic. The gain of the second JVM was not measured alone, and the target is not
shown to be met.

A class data sharing archive for the commands and nodes that the system tests start was not tried.
