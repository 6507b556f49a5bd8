# Object-index load of large pushes

## Problem

Object-index rows start with the pool ID, so a pool below the split size is in one tablet, on three nodes. A push of
500,000 duplicates read a million rows from those three. The goal is that no node serves over 3 times the mean load
during several such pushes at once.

The hot-tablet split was meant to solve this, and does not. It needs 300,000 keys/s on a 30 s average, then three rounds
of splits and moves, and six concurrent pushes are over in 10 s.

## Options

| Option | Why not, or why |
| --- | --- |
| A lower threshold for the hot split | It still reacts after the burst, and tablets never merge, so every later small push pays as in the next row. |
| Salt the row key, so that a pool is in 8 tablets | 3 times the mean on 60 nodes needs at least 7 tablets on disjoint nodes. A push of 24 objects would touch 7.7 of 8, which multiplies its index requests by that. Small pushes are the common case. Computed, not built. |
| Salt only the rows of large pushes | A small push must still prove that its objects are absent from the salted rows, so it reads all 8 tablets. |
| Look up a sample, then match the local indexes of the chunks that it hits | It finds duplicates cheaply, but only the object index can then say that the other objects are new. |
| **Scan all local indexes of the pool** | Chosen. It is a hash join instead of an index join. Local indexes are chunks, so they are already spread over all nodes, and a scan proves absence too. No format changes. |

A row of a local index is 38 bytes, read from one replica. The scan is used for a pack of over 2,048 objects in a pool
of at most 32 times as many. That factor is an estimate; the break-even point was not measured.

## Result

Six concurrent pushes of 505,114 duplicates into a pool of 700,000 objects; 60 storage nodes and 8 front ends on 32
cores; three alternating runs, each on a new cluster.

| | Lookups (c72ae8b) | Scan (b5f4e09) |
| --- | --- | --- |
| Object-index rows read, all nodes | 6.10, 6.09, 6.09 million | 26,800, 32,100, 32,100 |
| The same, busiest node | 2.09, 2.09, 2.11 million | 13,400, 16,100, 16,100 |
| The same, busiest node over the mean | 20.5, 20.6, 20.8 | 30, 30, 30 |
| CPU of the busiest storage node, s | 13.1, 12.6, 14.4 | 0.97, 1.39, 1.21 |
| The same over the mean | 9.7, 10.5, 11.0 | 1.39, 1.83, 1.74 |
| Time, s | 10.0, 10.0, 10.2 | 7.6, 8.4, 8.5 |

The rows that remain are thin-pack bases and other objects outside the pack. They are still in one tablet, so the ratio
of rows is no better. But the busiest node now reads a sixth of what the mean node would read if the old load were
spread perfectly, and CPU, which includes serving the local indexes, is within 3 times the mean.

The test for a lost local index found an older bug: a tree walk filled its cache from the tip tree's local indexes and
failed if one was lost, even after a push had replaced its objects. That blocked compaction of the pool for good.

## With every read counted

The row metric had missed the rows that index writes read. With those counted, and with 3 front ends instead of 8, six runs
read 5,400 to 10,700 rows, and the busiest node had 30 to 60 times the mean. Any rows at all in one tablet give at least 20 on
60 nodes. By bytes served, which include the local indexes, the ratio was 1.5 to 1.9, and by requests 1.2 to 1.4. A node cannot
tell a local index from other chunks, so those were not counted alone.

Reading no rows would take more scans: a thin pack's bases are needed before its objects' IDs are known. That would add work
to improve a ratio whose numerator is 11,000 rows, so it was not built.

## Sustained pushes

Once [the collapse](push-overload.md) had ended, 3,000 pushes a second offered into one repository gave 1,740. The three nodes of the pool's index tablet, with 2 cores each, were saturated at about
65,000 rows a second, which is 40 per push. Seeks took 32% of their CPU and commits 18%. The split for load never came: it needed 300,000 keys a second, cut at the middle of the tablet's bytes,
and nothing moved a tablet for its load.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Spread which pools? | Those that are hot for several seconds | All, by a salt: every small push would pay, as above. |
| Where to cut? | At the median of a sample of the requested rows, if it also divides the next sample | By bytes: a small hot pool beside a large cold one stays whole. Without the second sample, each import would leave tablets that spread nothing. |
| When? | Above 30,000 keys a second on one replica, and up to two hot tablets per node | A ratio to the mean load: on 9 nodes, three saturated ones are only at 3. |
| Which moves? | A pass of its own, by rate, whose tablets the balancing of bytes leaves alone | One sum of bytes and rate: rates vary, so cold tablets [would move too](tablet-balancing.md). |

With 9 storage nodes of 4 cores and [12,100 pushes a second](push-overload.md#on-128-cores), every node read between 1.7 and 5.0 million rows in 2 minutes. The rate without this change was not measured there.
Tablets never merge, so a pool that was hot once keeps its extra requests per push.

## Moves that never ended

Moves first followed the rate of the last 10 s. A chaos seed then timed out while waiting for them to end, and its logs had three tablets that moved twice in about two minutes.
A fluctuating rate reorders the nodes all the time. And a tablet that cools is moved back for its bytes, and away again with its next burst.

Each replica now also reports a peak rate, which decays with a time constant of 20 minutes. Moves follow that, and splits the current rate.
In the simulation, 8 tablets got a new random rate every 10 s, between 0 and three times the threshold:

| Moves, with 4, 6 and 12 nodes | First 2 minutes | Next 5 minutes |
| --- | --- | --- |
| By the current rate | 16, 58, 60 | 42, 110, 140 |
| By the peak rate | 4, 10, 14 | 0, 0, 0 |

The cost is that a tablet counts as hot for up to an hour after its load has ended, and is not moved for its bytes meanwhile.
A minimum time between the moves of a replica was not built: it slows the moves, but does not end them.
