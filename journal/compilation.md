# Compilation on lightly loaded servers

Among 200 front ends, each gets about ten requests a second. On 40 machines, the JIT compiler took 44% of their CPU time two minutes after the start,
and a front end's first 300 requests cost five times as much as later ones.

## What is compiled

In a recording of 60,000 polls, fetches and pushes, C2 ran 4,148 times for 3,814 methods, and took 45 CPU seconds. There were 500 deoptimizations, and at most
8 in one method, so the guess of a deoptimization storm was wrong. The cost is volume: C2 inlined 2 MB of bytecode, a third of it below methods of the store. The same
callees are compiled again into each of many callers, and no caller has a hot loop.

A request's profile is flat too. A poll costs 0.36 ms at 2,500 a second and over 2 ms at 50, since its code and data have left the processor's caches.
Compact code and few TLB misses therefore matter more than inlining.

## Options

Nine front ends with different options ran side by side, each on 2 cores of an idle machine, with TLS and random balancing: 300 requests, 500 more, 5,000 at 250 a second,
and 2,000 more. Cells are a front end's CPU milliseconds per request, without the compiler + the compiler. They are medians of three runs, alternating with the old warm-up.

| Warm-up | Options | First 300 | Next 500 | Last 2,000 |
| --- | --- | --- | --- | --- |
| Old, 15 s | Default | 6.5 + 14.0 | 4.7 + 7.9 | 2.40 + 1.48 |
| Old, 15 s | Huge pages, less inlining | 7.2 + 5.9 | 4.4 + 2.5 | 2.27 + 0.48 |
| New, 15 s | The same | 4.7 + 5.6 | 3.8 + 2.9 | 2.14 + 0.43 |
| New, 30 s | Default | 4.2 + 14.0 | 3.6 + 8.8 | 2.37 + 1.29 |
| New, 30 s | Huge pages | 4.0 + 13.7 | 3.2 + 11.0 | 2.19 + 1.45 |
| New, 30 s | **Huge pages, less inlining** | 4.3 + 4.7 | 3.3 + 2.0 | 2.29 + 0.50 |
| New, 30 s | Huge pages, far less inlining | 4.1 + 2.6 | 3.4 + 1.7 | 2.33 + 0.28 |
| New, 30 s | The chosen ones and compact object headers | 4.2 + 3.6 | 3.3 + 2.1 | 2.22 + 0.50 |
| New, 30 s | The chosen ones and `AlwaysPreTouch` | 3.9 + 4.3 | 3.3 + 2.6 | 2.25 + 0.47 |

"Less inlining" is `FreqInlineSize=100`, `InlineSmallCode=1000` and `MaxInlineLevel=9`, and "far less" is 50, 500 and 6. Storage nodes compiled 6.7 s instead of 12 s up to
the same point, with the first set. The second set costs more once the code is compiled. In one run on a busy machine, in CPU seconds without the compiler:

| | Default | Less | Far less |
| --- | --- | --- | --- |
| Two pushes of 100,000 objects | 11.2 | 11.5 | 11.3 |
| 60 clones | 2.04 | 2.21 | 2.31 |
| Six archives and diffs | 1.87 | 1.98 | 2.22 |

Only the first column had a warm-up, and it spent 0.7 to 1.5 s more on compilation in each row. A server runs for weeks, so the first set is the default.

These were tried side by side on a machine with a load average over 100, one run each:

| Option | Result |
| --- | --- |
| C1 alone | The cheapest up to about 8,000 requests. After that, 8.0 ms against 4.6 at a low rate, and it lacks the SHA intrinsics. |
| A tenth of C2's thresholds, so that the warm-up compiles everything | 38 s of C2 in the warm-up instead of 14, and 10 s more during the first 300 requests |
| No uncommon traps (`PerMethodTrapLimit=0`) | No less compilation, and up to a fifth slower code |
| A real storage node inside the warm-up | Half the rounds, and about a tenth less for the first 300 requests. Not worth RocksDB in a front end. |

An AOT cache was not tried again. It is valid only for one JDK build and one set of jar times, so a release cannot ship it, and an upgrade invalidates it.

## The warm-up

The old one sent plain HTTP with the admin token, and made a commit through the API in each round. The new one makes 49 commits once. Two clients then replay them into
new pools and forks as stock git would: new TLS connections, signed tokens, the 401 round, polls, fetches and clones, often with empty caches. Paced reads of absent rows
open the connections to the storage nodes, and run the table client. Storage nodes have no warm-up of their own, since a returning replica should not wait.

Its length decides the rest. With far less inlining on the busy machine, 217 rounds left 9.6 ms for the first 300 requests and 6.4 for the second thousand. 1,489 rounds left 7.6 and 4.5.
The default is now 45 s.

## The miss

The goal was a ratio of 1.3. With 30 s on the idle machine, the first 300 requests cost 9.0 ms: 1.7 times the next 500, and 2.9 times the 3.1 ms that was typical at that rate after 8,000 requests.
Before, they cost 20.5 ms, and 5.1 times.
They also fill the caches. Of what C2 still compiles after a long warm-up, 41% is the store, mostly for large segments, and 21% is the table client.

Against 0.3.0, in a local cluster without the warm-up on a saturated machine, 188 requests a second of the fleet's mix cost 10.0 and 10.9 ms of server CPU each, and 10.4 and 11.9 with 0.3.0.
The polls' p50 was 5 and 33 ms, against 9 and 20, so those runs say nothing about latency.

## Next steps

- [first-requests.md](first-requests.md) continues this, with reads of stored repositories and a pre-touched heap. The ratio is now 2.3.
- A JDK that caches compiled code would replace most of this.
