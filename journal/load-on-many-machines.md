# Load from many machines

## The question

Where does release 0.3.0 (c043d8d) spend its time when each server has a machine of its own, under the fleet's mix, in one busy
repository, and with a closed loop of writers? On one machine, servers and clients share cores and a loopback network, so waiting
for a core cannot be told from waiting for another node. And what does a driver cost on a real network, so how many does 50 times
the customer's rate need? The smallest cluster that answers this has 6 storage nodes, 8 front ends and 2 drivers.

[where-the-time-goes-0.3.0.md](where-the-time-goes-0.3.0.md) has the answer to the first part. This entry is about the tool.

## Checking answers without coordination

The clients of `run` share one model in one process, so each knows every acknowledged push. Processes on different machines do not.

| Option | Verdict |
| --- | --- |
| The processes tell each other about pushes | Not built. It adds a protocol, and latency to the requests that it is meant to time. |
| Every reader regenerates the commits, which depend only on a seed | Used for the busy repository's default branch, at 5 commits per second. For the fleet, each of 190 agents would need every history, and would replay the others' pushes on a front end's cores. |
| Each repository belongs to one driver | Used for the fleet's polls, fetches and pushes, and for writers. The checks stay immediate and exact. |
| Readers record what they saw, and the report compares it with the writer's log | Used for the agents' clones and for the staleness of the default branch. Only the last request that saw a tip matters, so millions of polls become one record per tip. It needs a clock tolerance. |

## What a driver costs

Against a stub server that answers from memory, over HTTPS. The first three rows are from a busy 32-core machine, the others from 5 drivers of 8
cores, whose hypervisors withheld 17% to 29% of the time. One run each.

| Client | CPU ms per request | Reached |
| --- | --- | --- |
| Poll, new connection, the JDK's TLS | 3.6, and 5.3 in another run | 1,290 of 2,000 per second |
| The same with BoringSSL (Conscrypt), which resumed sessions | 1.43 | 2,000 of 2,000 |
| The same with a full handshake each time, as stock git has | 1.52 | 2,000 of 2,000 |
| Poll, new connection | 1.62 | 7,770 of 8,000 |
| Poll, `--keep-alive` | 0.19 | **87,700 of 100,000** |
| Push of 12 kB, `--keep-alive`, 500 writers | 0.54 | **23,500** |

The report named the clients as a limit in the last three. The goal of 100,000 polls was missed: the drivers used 55% of their cores, but dropped
arrivals whenever a machine or the stub stalled with 3,250 requests in flight. Over half of the drops were on one machine, which had lost half of its time to its
hypervisor in the phase before. Plan 8 drivers for that rate. With a new connection per poll it would take 160 cores. The fleet at 50 times the customer's rate has 4,250 small
requests per second. At the 4.4 ms that such a request cost against the real cluster, that is 19 cores, so plan 5 drivers. An agent costs 1.4 CPU seconds
per GB, three quarters of what the front end beside it spends, so it takes much of a 2-core machine.

## What went wrong

- One client moved the default branch, one commit per push. A push took over 200 ms, so the queue grew to 42 s and hid every other tail. Now a commit that is due
  during a push goes with the next one.
- Conscrypt holds a pipe per connection. A limit of 8,000 requests in flight, and unbounded idle connections, exhausted 20,000 file descriptors, and two of five drivers
  wrote no result. Both bounds now follow the process's limit.
- "The busiest machine" by CPU use pointed away from the slow one, which had little CPU use because 39% of its time was stolen. The report now shows the least idle machine.
- The probe of AES-GCM once measured 16.6 s per GB instead of 0.12, presumably because the JDK's cipher had not been compiled yet. It now uses BoringSSL's.

## Next steps

- Run the fleet on 255 machines, and the busy repository with 2 million refs and limited tokens. Neither size has run, so the set-up of 2 million refs is untimed.
- The report infers the wait for storage as a remainder. A timer per storage call in the front end would measure it.
- The fleet is not aged, has no node down, and runs no sample through `git index-pack`. `run --scenarios mix,sample-packs` does those on one machine.
- The clients of `run` use the JDK's TLS, which can resume sessions. That would make a connection cheaper for the server than stock git's is.
- An agent's late threads are reported as a client limit even when the cause is its front end's use of the same cores.

## The questions for 0.4.0

Do group commit and parallel compaction reach 15,000 pushes a second, and the busy repository's limits, on 128 server cores? One machine has 32.
That needs 8 storage nodes and 24 front ends of 4 cores, and 6 drivers. And what rate of the mix does the fleet of 250 machines now sustain, at
what CPU per unit? Its front ends are mostly cold and lightly loaded, which no smaller cluster reproduces.
