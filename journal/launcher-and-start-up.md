# The local launcher and the cost of starting a node

## Problem

One machine has to run from 5 to 260 JVMs, and fault tests restart them constantly. Start-up CPU and the fixed memory of
a JVM are paid once per process.

## The JDK 25 AOT cache

Measured on a busy 2-core machine: one node with a 100 MiB heap and the serial collector, up to its first `/metrics`
answer. Three runs each, except the middle row, which is one run.

| | Front end, CPU s | Storage node, CPU s | Anonymous memory, MiB |
| --- | --- | --- | --- |
| No cache | 2.7, 2.8, 3.6 | 2.7, 2.9, 3.0 | 83 to 85 |
| `-XX:AOTCache` | 1.8 | 1.7 | 74 to 79 |
| With the diagnostic `-XX:ArchiveRelocationMode=0` too | 1.3, 1.7, 1.9 | 1.4, 1.7, 1.8 | 58 to 63 |

Creating the cache cost 10 CPU s and 42 MB per role, and it is invalid after each rebuild, JDK update or change of a
jar's modification time. At 1.2 s saved per start, it pays off after about 16 starts, so it would slow the demo and the
default 5-node cluster. It is on only [from 32 nodes](process-footprint.md). The guess that the cache would share class metadata between processes
was mostly wrong: the JVM relocates the archive at start-up, which makes most of its pages private.

## What the launcher does instead

- RocksDB's native library is unpacked once at build time. By default each process unpacks its own 17 MB copy to the
  temporary directory, and leaks it on SIGKILL.
- Logback is configured in code, and picocli sees only the subcommand that was named. Neither was measured alone.
- SSH is off in a local cluster unless asked for, so 200 front ends do not each load it.
- C2 stays on even for small nodes, because the JDK's SHA-1 and SHA-256 intrinsics need it.
- The launcher picks only heap sizes and the processor count. Each node derives its caches and thread pools from those,
  so the generated configuration files hold no size, and a cluster's directory can move to another machine.

## Configuration errors

Jackson binds records only after it has read the whole mapping, so `zome:` was reported as "zone is required", on the
wrong line. The reader now checks keys against the record types before it binds.

## Warming up a front end

A front end reported ready before it had loaded the classes of a push. The AOT cache does not help there: front ends mostly
restart for an upgrade, which invalidates it. Replaying reads of real repositories would leave pushes cold. Neither was built.

Instead, a starting front end runs a private server on tables in memory for 15 s, which is 600 to 700 rounds of a commit, a
fetch, a push and a depth-1 clone. `frontend-restart` then offered 4 units per second for 3 s, on 100,000 objects, with one of
two front ends restarted. Both sides refilled their chunk cache. Medians and ranges of 3 alternating runs:

| | No warm-up | 15 s |
| --- | --- | --- |
| Ready after, s | 3.3 | 17.8 |
| Poll, p99 ms | 267 (257 to 296) | 54 (44 to 68) |
| Fetch, p99 ms | 455 (377 to 463) | 111 (97 to 121) |
| Push, p99 ms | 782 (668 to 828) | 98 (57 to 184) |
| Depth-1 clone's first byte, p99 ms | 615 (484 to 618) | 190 (180 to 220) |
| Runs within the limits | none | all |

The servers still used 7.5 to 8.6 cores afterwards, against 3.7 to 6.1 before the restart, so much compilation is left. A local
cluster skips the warm-up, because all its front ends would run it at once on the same cores.
