# The first requests of a front end

## Problem

[The fleet](where-the-time-goes-with-follower-reads.md) kept every limit at 10 times the customer's rate on JVMs that had run for 12 minutes, but not on new ones.
A front end's first 300 requests [cost 2.9 times](compilation.md) its later ones, for a goal of 1.3. **They now cost 2.3 times, so the goal is still missed.**

## Method

Four front ends, old (b2a098fa) and new, ran side by side on a virtual machine with 8 cores, each pinned to two, with the default warm-up and TLS. Three storage nodes and the driver
shared those cores, and the builds changed cores between runs. The load was `--workload fleet --objects 400000 --repositories 2000 --no-clones`, at 10 requests a second for each front end, without forwarding or maintenance.
A spare front end answered the driver's listings before the start, which would otherwise have been the first requests. The machine's speed varied by half between runs, so only figures of one run compare.
"New" is the old build with the two changes below.

## Where the time goes

CPU milliseconds per request, for two front ends of each build in one run:

| | Old | New | New: requests and GC | C1 compiler | C2 compiler |
| --- | --- | --- | --- | --- | --- |
| First 300 | 11.4, 11.5 | 9.2, 10.2 | 6.5 | 0.8 | 2.5 |
| Next 200 | 8.8, 7.6 | 7.6, 8.6 | 6.0 | 0.2 | 2.0 |
| The next 9,000, at 150 a second | 3.8, 4.1 | 3.7, 3.8 | 3.1 | 0.0 | 0.6 |
| Then 500, at about 12 a second | 4.3, 3.6 | 3.9, 4.6 | 3.8 | 0.0 | 0.5 |
| First over last | 2.7, 3.2 | **2.3, 2.2** | | | |

Half of the excess is compilation, and half is slower requests, which also fill the caches. In the first 300 requests, 5% to 8% of the time outside the compiler was in the interpreter, and 13% to 20% in C1's code.
No package had over 3.2% in those two: the table client, its messages, the request tracker and the access log lead. With forwarding on, the forwarder and the HTTP codec had 2% to 3% together.
The warm-up covers handshakes, pushes and depth-1 clones, and only about 70 classes load after it. About 140 compiled methods met a branch or type that they had not seen, spread over the store, Netty, Caffeine and the JDK.
Storage nodes have no warm-up. Those that had served only the import compiled for 0.2 ms of their 3.9 ms per request.

## Changes

**Each fetch of the warm-up takes the next stored repository.** It used to draw from 32 names. Their records were parsed once, in the first seconds, when the interpreter collects no profile, and then came from the caches.
The first 300 requests cost 11.6 and 10.1 ms against 16.6 and 14.6 in two more runs. In those, the old build's 32 repositories gave it under 1 MB to read; in the table above, 7 MB. The new one read 23 MB.
Twice the fetches gained nothing more (11.4 and 10.8).

The reads were not paced as intended, either: `LockSupport.parkNanos` returned at once whenever a storage reply had left a permit. The old warm-up made 5,700 to 9,000 storage calls instead of about 2,800, and
the first version of this change 21,000. It now sleeps for 25 ms, and makes about 7,500.

**A heap of up to 4 GiB is pre-touched.** On this machine, the first touch of a huge page cost 2.2 to 2.4 s per GiB, against 0.45 for small pages, probably because the host had not backed it yet. A young collection paid that
when it first copied the growing cache into unused regions. With the whole mix, at 8 and then 25 requests a second and a heap of 1.2 GiB:

| Young pauses after ready, ms | Run with `AlwaysPreTouch` as the only difference | Run of both builds |
| --- | --- | --- |
| Without | 112; 129 | 261, 168; 178, 142 |
| With | 35; 34 | 25, 128, 36; 23, 34, 35 (the second also with `MaxTenuringThreshold=1`) |

The front ends were ready up to 2 s later. With the machine saturated by 250 requests a second of the whole mix each, the new build took 5.9 ms per request and the old 6.4, in one run.

## Failures and wrong guesses

Each was run beside a build without it, one to four times.

| Option | Result |
| --- | --- |
| A fifth of C2's thresholds | 12.3 ms against 8.7: the compiler's queue is not empty when the warm-up ends. |
| Four times C2's thresholds | 1.0 ms less compilation and 0.5 ms more in requests, which then stay slower |
| No uncommon traps | 0.7 to 1.0 ms less compilation in the first 300, but warm requests 4% slower |
| `PerMethodTrapLimit=1`; `Tier3DelayOn=1000` | No gain |
| C1 alone | 10.8 ms against 8.7, in a run whose front ends also ran compactions |
| A richer private workload: 96 refs, tokens with a scope, both authorization schemes, probes | As many deoptimizations (145 against 138), and no less CPU |
| Clearing the cache of parsed records during the warm-up | No gain over new names alone, and up to 1.8 times the bytes |
| `MaxTenuringThreshold=1` | With the machine saturated by the mix, 1.7 s of pauses against 1.1. With 800 writers, the same GC time per push in both orders. |

The guess that compilation explains the fleet's miss is mostly wrong. The compiler took 2% of the cores there, and 1% twelve minutes later. Storage reads fell from 4.4 to 3.9 MB per request, and 45% of the slowest polls
had been on one machine that its hypervisor starved. Whether these changes bring new JVMs within the limits was not measured here.

## What stands in the way

The ratio would be 1.7 without any compilation. A warm-up may not write to the cluster, so real pushes and the table client's writes stay cold, and in 45 s it sends only 6,000 to 10,000 commands, while C2 waits for 5,000 calls of a method.
The profile of a warm poll, fetch or push offered no cheap gain: half of it is the kernel and native code, [as before](small-request-cpu.md).

## Next steps

1. Run the private server with an access log that is discarded: 3% of the first requests' time is there, outside C2's code.
2. `RefLock` also pauses with `parkNanos` after a storage read, so its waiters may poll faster than intended. That was not measured.
3. The off-heap cache zeroes each slab of 8 MiB under its lock, in a request. A background thread could allocate the next one.
