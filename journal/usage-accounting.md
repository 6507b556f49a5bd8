# Usage and rate limits over 200 front ends

Nothing showed who caused a load, and nothing could stop them. The answer must cover all front ends within 15 s, in bounded
memory, without a write per request, without traffic between all pairs of front ends, and without trusting a clock.

## Usage

| Option | Decision |
| --- | --- |
| Ask every front end on `GET /usage` | Not built. Front ends have no connections to each other, and a restart would lose its five minutes. |
| Each writes the increments of an interval, and a leader adds them up | Not built. It needs a lease, and a leader that is down stops the answer. |
| Each overwrites one cell with its own five-minute totals, and the reader adds them up | Built. 200 busy front ends make 20 writes a second, and an idle one none. |

A front end keeps 30 intervals of 256 keys, and 1,024 in the current one. In `UsageReportsTest`, a subject with 0.5% of the
requests among a million others keeps at least 98% of its count, and the report is under 4 kB. Keys rank by CPU time plus 0.2 ms
per request, since a flood of refused requests costs handshakes that no request is charged for.

The age of a stopped front end's cell comes from versions. Each front end remembers which version the partition had five minutes ago on its
own monotonic clock, and ignores and deletes older cells. The cost is that such a cell counts in full until then. A deletion makes storage visit every report, so a front end
sends one an hour, instead of one with each report.

The first access log wrote each line from the request's thread. A reader of standard error that stalls would then have
stopped every request, so lines are queued and written in batches. At ten requests a second, ten batches a second cost more than the lines, so there is now one, or one per 512 lines.

| In a profile of polls alone, 2,500 a second on new TLS connections | Share of the front end's CPU |
| --- | --- |
| The access log's thread | 0.9% |
| Reading thread CPU clocks, building the log event and counting usage | 1.1% |
| Both, without the compiler's 24% in the total | 2.6% |

A poll is the cheapest request, so the share in the hosting mix is lower.

On the fleet's virtual machines, reading the thread CPU clock after each run of a virtual thread took 0.8%, 1.3% and 5.9% in three profiles, mostly under the kernel's run-queue lock. A run of up to 500 µs is now
charged its elapsed time, with one reading per 33 of them. With that, accounting and the access log were 1.3% of a front end's samples in the hosting mix. The gain on those machines was not measured.

## Limits

| Option | Decision |
| --- | --- |
| Lease tokens from one cell | Not built. A refused front end must poll, and 200 of them conflict on it. |
| Admit with probability limit / demand | Not built. A closed-loop client's demand rises as it is refused. By calculation, one at 4 times the limit needs about five feedback rounds, over 25 s. |
| A token bucket per front end, with a rate in proportion to its share of the demand | Built. Shares are ratios, so they settle in one feedback round. |

Each front end writes its demand every 2 s while a limited key has requests, and reads one cell of totals. Whoever finds that
cell unchanged since its last round adds the demands up. So a round has about 200 writes and under 800 cells read for 200 front ends, where
each reading all would be 40,000.

`ClusterRateLimitsTest` simulates 1 to 200 front ends, with unaligned rounds and failing storage. It found three faults in the first version:

| Case | Result | Fix |
| --- | --- | --- |
| 200 front ends, a limit of 1, and 20 offered | 3.95 admitted, from buckets that were filled before the total was known | Empty a bucket when the total first exceeds the limit. |
| The load leaves 19 of 20 front ends | 15 of 40 admitted, since old demand decayed by only a quarter per round | Demand decays to a fifth per round. The cluster's peak decays slowly instead, so pauses gain nothing. |
| 200 front ends at 30% of the limit | 0.3% refused, since slow decay overstated sparse demand | The same |

Two findings came from reading, not from a test. git sends its first request without credentials, so a limit on `anonymous` would have refused
everybody before the 401. And a backup reads each repository's settings, so a block would have failed it.

## Next steps

- Limits are not in backups, and outlive their repository.
- An SSH subject is limited only after the forge's authorization callback has been asked.
