# Where the time goes in release 0.3.0

[The question](load-on-many-machines.md#the-question) was where c043d8d spends its time when each server has its own machine.

6 storage nodes of 2 cores, 8 front ends of 4 cores with `memory_limit` 4 GiB, and 2 drivers of 8 cores; AMD EPYC, TLS on every hop. The workloads ran in this
order on the same processes, once each, and the busy repository twice. The virtual machines were noisy: the hypervisor withheld 8% to 20% of the front ends' time on average, and up to 40% of
single machines'. The network's tunnels run on the machines' own cores, and count under "Other processes", as do the agents. A round trip took 1.1 to 2.8 ms.
Compare shares and counts; the latencies are worse than dedicated machines would give. No answer was wrong.

```
load set-up|driver|agent|observe --workload fleet --drivers 2 --agents 8 --phases warm-up:60:1,1x:60:1,2x:60:2,3x:45:3
... --workload busy --refs 50000 --writers 500 --plain-tokens --drivers 2 --agents 8 --phases warm-up:20:0.05,0.1x:45:0.1
... --workload writers --plain-tokens --drivers 2 --phases warm-up:25:64,64:25:64,256:30:256,1024:25:1024
```

**How the limits are counted.** The first driver measured 0.521 CPU seconds per GB for SHA-1, 0.118 for AES-GCM and 0.313 for a socket, 0.0206 ms of CPU for one side of a small exchange, and a round trip of 1.41 ms. A TLS handshake counts 0.11 ms. A request needs its handshake, git's 2 or 3 HTTP exchanges and one read of 2 replicas, and its pack is hashed, encrypted and sent once. A push also needs two writes to 3 replicas. All else is cached, and disks take no time. Each run measured these costs again. The latency of a clone is to its first byte.

## What dominates

CPU shares are from async-profiler on two front ends and two storage nodes: the fleet at 2x, the busy repository at 0.1x in its first run, and 256 writers.
A method's share includes its callees.

| Workload | CPU over the limit | Front-end CPU | Latency |
| --- | --- | --- | --- |
| Fleet | 3.3 times at 1x, 2.0 at 3x | Streaming packs 66%. Of all CPU, SHA-1 is 22%, sockets 19%, TLS 12%, copies about 11%, futex and epoll 6%, and GC 6%. | Clones wait for a CPU permit: 35 of 67 requests at 2x, and 130 of 198 at 3x. The slowest were on the machine with the most stolen time, which got its equal share of arrivals. Its last clone of the 2x phase ended 76 s late, and the median machine's 4 s. |
| Busy | 16 times | Cache lookups and their loaders (`SharedCache.getAll`) 16%, push advertisements 12%, packs 11%, futex and epoll 11%, GC 10%, `computeReachable` 9%, `TreeWalker` 8%. These overlap. | Three quarters of the requests wait for storage or the client, with half of the cores idle. Over half of a push is its advertisement of 50,000 refs. A poll takes 8 times its limit. |
| Writers | 37 times | `Graph.addReachable` 27%, of which half is in background snapshots of the refs. Futex and epoll 15%, deflating the incompressible files again 5%, TLS handshakes 3%, verifying tokens 2%. | 18 storage calls per push. Of 235 requests, 161 wait for storage and 56 for admission, with 44% of the cores idle. A push of 12 kB reads 140 kB and writes 54 kB. |

The storage nodes were never saturated. With writers, `GroupCommitter` is 30% of their CPU, and the busiest used 76% of its cores.

So the fleet is busy, and needs less work per byte, and fewer clones sent to a slow machine. The other two mostly wait, and need fewer storage calls in sequence.

**Cross-check.** An independent generator in Go ran 256 writers on the same cluster afterwards, and got 751 pushes per second with a p50 of 288 ms and a p99 of 994 ms. This
tool got 666, with 206 and 2,030 ms; its slowest requests were on one machine with 26% stolen time. On 255 machines that generator measured 6.0 to 14.8 CPU seconds per unit of
the mix, and this run 5.9 to 8.8.

## The fleet

40,000 repositories at full size. The set-up took 11 minutes, over half of it to generate the histories.

- No answer was wrong. 3,443 were checked across processes, and the final check found every acknowledged push of 1,175 repositories or writers.
- warm-up: 93.5 requests/s, 113 ms of server CPU each, 0 failed; exceeded clone rate p10, small push p99, depth-1 clone p99, ref poll p99; THE CLIENTS WERE A LIMIT
- 1x: 94 requests/s, 78.1 ms of server CPU each, 0 failed; exceeded clone rate p10, ref poll p99; THE CLIENTS WERE A LIMIT
- 2x: 187 requests/s, 63.8 ms of server CPU each, 0 failed; exceeded clone rate p10, depth-1 clone p99, ref poll p99; THE CLIENTS WERE A LIMIT
- 3x: 277 requests/s, 52 ms of server CPU each, 0 failed; exceeded full clone p99, clone rate p10, depth-1 clone p99, ref poll p99; THE CLIENTS WERE A LIMIT

### At the customer's rate

| Time | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Seconds for 5,639 requests on 44 cores | 60 | 3.08 | 19.5 |
| CPU seconds of the servers | 441 | 135 | 3.25 |
| Second of the last answer: half of the front ends, 90%, the last | 59.99, 66.08, 66.08 (frontend-0) | 60 |  |

| Latency, ms | Answered | Failed | Limit | p50 | p90 | p99 | Last | Mean pack, kB | MB/s: p10, p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| full clone, first byte | 50 | 0 | 8.57 | 94.1 | 235 | 306 | 306 | 1160000 | 51.6, 205 |
| small push | 350 | 0 | 9.99 | 115 | 238 | 387 | 502 | 4.43 |  |
| depth-1 clone, first byte | 500 | 0 | 8.57 | 115 | 318 | 607 | 1120 | 165000 | 118, 476 |
| incremental fetch | 1250 | 0 | 8.59 | 77 | 171 | 289 | 503 | 24 |  |
| ref poll | 3500 | 0 | 7.16 | 37.8 | 72.3 | 119 | 204 | 0 |  |

| Share of the machines' cores | Machines x cores | Computing | JIT | GC | Kernel (sockets, files) | Other processes | Waiting for disk | Idle | Stolen | Least idle machine | MB/s per machine: in, out | Disk MB/s: read, written; busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| frontend | 8 x 4 | 12% | 1% | 1% | 5% | 17% | 0% | 54% | 12% | frontend-4: 35% used, 37% stolen | 37.1, 0.5 | 0, 0; 0% |
| storage | 6 x 2 | 6% | 1% | 0% | 5% | 13% | 1% | 64% | 11% | storage-0: 38% used, 12% stolen | 0.1, 49.6 | 2.1, 0.5; 3% |
| driver | 2 x 8 | 2% | 0% | 0% | 1% | 3% | 0% | 89% | 6% | driver-0: 8% used, 8% stolen | 1.7, 0.1 | 0, 14.2; 0% |
| agent | 8 x 4 | 9% | 0% | 0% | 3% | 23% | 0% | 54% | 12% | frontend-4: 35% used, 37% stolen | 37.1, 0.5 | 0, 0; 0% |

- The front ends held 22.8 requests on average: 5.26 threads ran, 4.48 waited for a core, 3.97 for a CPU permit and 0 for admission. That leaves 9.14 waiting for storage, a lock or the client.
- Per request, they made 15.5 storage calls, read 3130 kB of chunks and wrote 1.23 kB. 0.0333 maintenance tasks ran on average.
- The clients used 47.2 ms of CPU per request. **3 of them were a limit**: agent 0 started its threads 19.1 ms late at p99; agent 3 started its threads 11.2 ms late at p99; agent 4 started its threads 44.5 ms late at p99.

| Mean ms: all / slowest 1% | in the client | connect | list refs | to first byte or status | transfer | pack, kB | Their commonest front end | repository | second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| full clone | 1.4 / 2.3 | 4.4 / 6 | 27.8 / 74.9 | 83.2 / 189 | 7250 / 14200 | 1160000 / 1220000 | frontend-0 (60%) | fleet-0/fork-114 (20%) | 30 (60%) |
| small push | 0.5 / 0.6 | 12.6 / 16.1 | 24.8 / 39.2 | 99.4 / 369 | 0 / 0 | 4.4 / 6.1 | frontend-4 (60%) | fleet-0/fork-43 (20%) | 32 (20%) |
| depth-1 clone | 1.6 / 3.7 | 4.7 / 5.1 | 21.1 / 29.5 | 129 / 831 | 569 / 2460 | 165000 / 187000 | frontend-0 (60%) | fleet-0/fork-532 (20%) | 0 (20%) |
| incremental fetch | 0.6 / 0.4 | 12.3 / 28.1 | 30.7 / 74.9 | 50.6 / 251 | 0.4 / 0.4 | 24 / 14.2 | frontend-4 (75%) | fleet-3/fork-6858 (8%) | 7 (25%) |
| ref poll | 0.6 / 0.6 | 12.2 / 34.5 | 30.5 / 101 | 0.4 / 0.4 | 0 / 0 | 0 / 0 | frontend-4 (74%) | fleet-0/upstream (6%) | 7 (14%) |

### At 3 times that rate

Clones of the phase before were still running when this one began.

| Time | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Seconds for 12,469 requests on 44 cores | 45 | 7.34 | 6.13 |
| CPU seconds of the servers | 648 | 323 | 2.01 |
| Second of the last answer: half of the front ends, 90%, the last | 61.78, 78.96, 78.96 (frontend-4) | 45 |  |

| Latency, ms | Answered | Failed | Limit | p50 | p90 | p99 | Last | Mean pack, kB | MB/s: p10, p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| full clone, first byte | 113 | 0 | 8.57 | 105 | 356 | 24400 | 24400 | 1350000 | 15.9, 39.8 |
| small push | 791 | 0 | 9.99 | 111 | 178 | 291 | 430 | 4.29 |  |
| depth-1 clone, first byte | 1130 | 0 | 8.57 | 179 | 4510 | 25100 | 35100 | 169000 | 21.7, 43.2 |
| incremental fetch | 2825 | 0 | 8.6 | 76.7 | 132 | 224 | 324 | 25.4 |  |
| ref poll | 7910 | 0 | 7.16 | 35.1 | 61.5 | 103 | 164 | 0 |  |

| Share of the machines' cores | Machines x cores | Computing | JIT | GC | Kernel (sockets, files) | Other processes | Waiting for disk | Idle | Stolen | Least idle machine | MB/s per machine: in, out | Disk MB/s: read, written; busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| frontend | 8 x 4 | 26% | 1% | 3% | 10% | 33% | 0% | 19% | 8% | frontend-0: 54% used, 32% stolen | 48.3, 1.7 | 0, 0; 0% |
| storage | 6 x 2 | 9% | 0% | 0% | 6% | 17% | 1% | 58% | 8% | storage-0: 48% used, 11% stolen | 0.5, 64.5 | 0.9, 1.4; 6% |
| driver | 2 x 8 | 4% | 0% | 0% | 2% | 5% | 0% | 83% | 8% | driver-0: 14% used, 13% stolen | 5.2, 0.4 | 0, 0; 0% |
| agent | 8 x 4 | 21% | 0% | 1% | 6% | 44% | 0% | 19% | 8% | frontend-0: 54% used, 32% stolen | 48.3, 1.7 | 0, 0; 0% |

- The front ends held 198 requests on average: 11.3 threads ran, 14.4 waited for a core, 130 for a CPU permit and 30 for admission. That leaves 13 waiting for storage, a lock or the client.
- Per request, they made 9.42 storage calls, read 1370 kB of chunks and wrote 2.6 kB. 0.133 maintenance tasks ran on average.
- The clients used 35.5 ms of CPU per request. **7 of them were a limit**: agent 0 started its threads 157 ms late at p99; agent 1 started its threads 66 ms late at p99; agent 3 started its threads 188 ms late at p99.

| Mean ms: all / slowest 1% | in the client | connect | list refs | to first byte or status | transfer | pack, kB | Their commonest front end | repository | second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| full clone | 4.5 / 1.4 | 7.6 / 5.5 | 26.6 / 24.3 | 1150 / 21100 | 31800 / 20800 | 1350000 / 1220000 | frontend-4 (100%) | fleet-0/fork-2259 (20%) | 33 (60%) |
| small push | 0.3 / 0.3 | 10.2 / 25 | 23.3 / 36.3 | 87.2 / 267 | 0 / 0 | 4.3 / 5.2 | frontend-0 (71%) | fleet-3/fork-399 (14%) | 1 (29%) |
| depth-1 clone | 5 / 1.5 | 5.5 / 3.9 | 22 / 15.5 | 1570 / 30900 | 4070 / 6610 | 169000 / 221000 | frontend-4 (100%) | fleet-0/upstream (100%) | 17 (18%) |
| incremental fetch | 0.4 / 0.4 | 10.4 / 25.6 | 28.6 / 57.6 | 45.6 / 175 | 0.3 / 0.3 | 25.4 / 26.7 | frontend-0 (50%) | fleet-0/upstream (7%) | 4 (18%) |
| ref poll | 0.4 / 0.4 | 10.4 / 30.6 | 28.3 / 89.7 | 0.2 / 0.3 | 0 / 0 | 0 / 0 | frontend-0 (65%) | fleet-0/upstream (6%) | 2 (13%) |

## The busy repository, at a tenth of its rates

8 million objects, but only 50,000 refs and 500 writers, because this release sends every ref to every push. The default branch took its 225 commits in 102 pushes.
The limit uses the fleet run's cost of AES-GCM, since [this run's probe was wrong](load-on-many-machines.md#what-went-wrong). The first run also went to a fifth of the rates:
1,650 requests per second at 11.7 ms of CPU each, with a p99 of 593 ms for polls and 2.7 s for pushes.

- No answer was wrong. 397 were checked across processes, and the final check found every acknowledged push of 500 repositories or writers.
- warm-up: 417 requests/s, 15.1 ms of server CPU each, 0 failed; exceeded depth-1 clone p99, ref poll p99, depth-1 update p99
- 0.1x: 831 requests/s, 11.6 ms of server CPU each, 0 failed; exceeded ref poll p99; THE CLIENTS WERE A LIMIT

| Time | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Seconds for 37,413 requests on 44 cores | 45 | 0.604 | 74.5 |
| CPU seconds of the servers | 432 | 26.6 | 16.3 |
| Second of the last answer: half of the front ends, 90%, the last | 45.10, 45.25, 45.25 (frontend-5) | 45 |  |

| Latency, ms | Answered | Failed | Limit | p50 | p90 | p99 | Last | Mean pack, kB | MB/s: p10, p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small push | 698 | 0 | 7.68 | 261 | 522 | 813 | 1760 | 7.29 |  |
| depth-1 clone, first byte | 68 | 0 | 6.6 | 100 | 231 | 420 | 420 | 222000 | 274, 404 |
| incremental fetch | 9450 | 0 | 6.78 | 93.1 | 189 | 326 | 604 | 209 |  |
| ref poll | 22500 | 0 | 5.52 | 43 | 90.4 | 149 | 346 | 0 |  |
| depth-1 update | 2970 | 0 | 6.81 | 113 | 221 | 366 | 638 | 245 |  |
| single blob | 1013 | 0 | 5.52 | 52 | 110 | 198 | 341 | 2.59 |  |
| branch creation | 274 | 0 | 7.68 | 258 | 517 | 721 | 805 | 6.1 |  |
| force push | 109 | 0 | 7.68 | 266 | 519 | 740 | 956 | 6.68 |  |
| branch deletion | 269 | 0 | 7.68 | 206 | 411 | 741 | 894 | 0 |  |
| default-branch push | 102 | 0 | 7.68 | 258 | 461 | 764 | 881 | 3.25 |  |

| Share of the machines' cores | Machines x cores | Computing | JIT | GC | Kernel (sockets, files) | Other processes | Waiting for disk | Idle | Stolen | Least idle machine | MB/s per machine: in, out | Disk MB/s: read, written; busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| frontend | 8 x 4 | 19% | 0% | 3% | 4% | 10% | 0% | 53% | 12% | frontend-2: 36% used, 29% stolen | 2.3, 22 | 0, 0; 0% |
| storage | 6 x 2 | 7% | 0% | 0% | 4% | 9% | 2% | 66% | 13% | storage-3: 34% used, 40% stolen | 0.9, 2.8 | 0.2, 2.2; 10% |
| driver | 2 x 8 | 10% | 1% | 0% | 8% | 11% | 0% | 53% | 17% | driver-0: 34% used, 25% stolen | 85, 1.4 | 0, 0; 0% |
| agent | 8 x 4 | 1% | 0% | 0% | 0% | 34% | 0% | 53% | 12% | frontend-2: 36% used, 29% stolen | 2.3, 22 | 0, 0; 0% |

- The front ends held 48.1 requests on average: 7.28 threads ran, 4.84 waited for a core, 0 for a CPU permit and 0 for admission. That leaves 36 waiting for storage, a lock or the client.
- Per request, they made 2.73 storage calls, read 15.5 kB of chunks and wrote 1.7 kB. 0.741 maintenance tasks ran on average.
- The clients used 4.62 ms of CPU per request. **2 of them were a limit**: agent 2 started its threads 10.6 ms late at p99; agent 5 started its threads 18.9 ms late at p99.

| Mean ms: all / slowest 1% | in the client | connect | list refs | to first byte or status | transfer | pack, kB | Their commonest front end | repository | second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small push | 1.9 / 80.3 | 13.9 / 34.5 | 162 / 496 | 129 / 451 | 0 / 0 | 7.3 / 115 | frontend-5 (33%) | busy/upstream (100%) | 10 (33%) |
| depth-1 clone | 1.7 / 6.6 | 4.1 / 6.9 | 30.6 / 58.8 | 93.7 / 265 | 583 / 703 | 222000 / 222000 | frontend-5 (40%) | busy/upstream (100%) | 33 (20%) |
| incremental fetch | 0.6 / 1.3 | 12.5 / 37.5 | 37.3 / 83 | 48.3 / 141 | 11.1 / 118 | 209 / 729 | frontend-2 (35%) | busy/upstream (100%) | 15 (14%) |
| ref poll | 0.6 / 1.6 | 12.9 / 56.1 | 37.7 / 124 | 0.2 / 0.2 | 0 / 0 | 0 / 0 | frontend-5 (44%) | busy/upstream (100%) | 15 (16%) |
| depth-1 update | 0.6 / 1.4 | 12.5 / 31.3 | 37.1 / 91.3 | 66.9 / 202 | 12.8 / 107 | 245 / 682 | frontend-5 (38%) | busy/upstream (100%) | 15 (17%) |
| single blob | 0.5 / 0.3 | 13 / 54.8 | 0 / 0 | 50.3 / 204 | 0.2 / 0.2 | 2.6 / 1.7 | frontend-5 (100%) | busy/upstream (100%) | 37 (30%) |
| branch creation | 1 / 0.5 | 13.6 / 24.8 | 156 / 345 | 121 / 368 | 0 / 0 | 6.1 / 4.9 | frontend-7 (40%) | busy/upstream (100%) | 2 (40%) |
| force push | 1.5 / 7.9 | 12.6 / 39.9 | 151 / 466 | 136 / 239 | 0 / 0 | 6.7 / 12.4 | frontend-2 (40%) | busy/upstream (100%) | 10 (60%) |
| branch deletion | 0.5 / 1 | 12.3 / 32.7 | 152 / 568 | 75.2 / 150 | 0 / 0 | 0 / 0 | frontend-5 (40%) | busy/upstream (100%) | 11 (40%) |
| default-branch push | 0.9 / 0.7 | 14.8 / 35.2 | 171 / 486 | 124 / 208 | 0 / 0 | 3.2 / 3.6 | frontend-0 (40%) | busy/upstream (100%) | 18 (20%) |

## 256 writers

- No answer was wrong. 0 were checked across processes, and the final check found every acknowledged push of 1,024 repositories or writers.
- warm-up: 349 requests/s, 26.5 ms of server CPU each, 0 failed; within the limits; THE CLIENTS WERE A LIMIT
- 64: 409 requests/s, 23.4 ms of server CPU each, 0 failed; within the limits
- 256: 666 requests/s, 20.3 ms of server CPU each, 103 failed; exceeded small push p99, failed requests
- 1024: 819 requests/s, 18.7 ms of server CPU each, 1598 failed; exceeded small push p99, failed requests

| Time | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Seconds for 19,972 requests on 44 cores | 30 | 0.247 | 121 |
| CPU seconds of the servers | 406 | 10.9 | 37.3 |
| Second of the last answer: half of the front ends, 90%, the last | 30.08, 30.77, 30.77 (frontend-4) | 30 |  |

| Latency, ms | Answered | Failed | Limit | p50 | p90 | p99 | Last | Mean pack, kB | MB/s: p10, p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small push | 20228 | 103 | 11.8 | 206 | 927 | 2030 | 3740 | 12 |  |

- 103 failed: `small push: RefusedException: HTTP 200: {refs/heads/writer-N/work=temporarily unavailable, retry later: the server is overloaded (too many push requests)}`

| Share of the machines' cores | Machines x cores | Computing | JIT | GC | Kernel (sockets, files) | Other processes | Waiting for disk | Idle | Stolen | Least idle machine | MB/s per machine: in, out | Disk MB/s: read, written; busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| frontend | 8 x 4 | 21% | 1% | 2% | 5% | 8% | 0% | 44% | 20% | frontend-3: 36% used, 40% stolen | 15.7, 16 | 0.2, 0; 0% |
| storage | 6 x 2 | 20% | 0% | 2% | 12% | 19% | 5% | 35% | 7% | storage-0: 76% used, 7% stolen | 19, 19.7 | 0.1, 31.4; 26% |
| driver | 2 x 8 | 8% | 1% | 1% | 8% | 7% | 0% | 60% | 16% | driver-1: 21% used, 21% stolen | 7.5, 5.3 | 0, 0; 0% |

- The front ends held 235 requests on average: 8.32 threads ran, 9.37 waited for a core, 0 for a CPU permit and 56 for admission. That leaves 161 waiting for storage, a lock or the client.
- Per request, they made 18.1 storage calls, read 140 kB of chunks and wrote 54.4 kB. 14.7 maintenance tasks ran on average.
- The clients used 4.34 ms of CPU per request. They were no limit.

| Mean ms: all / slowest 1% | in the client | connect | list refs | to first byte or status | transfer | pack, kB | Their commonest front end | repository | second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small push | 0 / 0 | 15 / 27.3 | 46.1 / 110 | 314 / 2780 | 0 / 0 | 12 / 12.2 | frontend-2 (90%) | writers/run-1799587580 (100%) | 10 (39%) |
