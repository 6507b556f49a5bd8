# One memory budget

## Problem

[The budgets of 0.2.0](request-budgets.md) were independent, and added up to more than the heap. Three things were outside all of
them: the plans of queued clones, whole ref layers, and the private cache of each `verify`. `memory_limit` sized only the cache.

## Decisions

| Question | Chosen | Rejected without building it |
| --- | --- | --- |
| Dividing the heap | One pool, with a limit per use | Fixed shares that add up to 100%, which would have shrunk the largest push |
| A queued clone | It has no plan, and plans again if it had one | Counting queued plans, which would shorten the queue to a few dozen |
| A large ref layer | Binary search over its chunks, through the chunk cache | A format with an index block. It would save round trips on a cold front end, but stored layers need this reader anyway. |
| `verify` | It reserves its cache, sized from the pool | One shared cache, where a copy that an earlier pass read would hide a lost chunk. One pass at a time, where a giant pool would block all others. |
| Sizing the JVM | A short-lived JVM reads the configuration and prints the options | Parsing YAML in the shell script, with a second copy of the arithmetic |

Finding one of 60,000 refs read the whole layer of 15 MB, and now reads under 4 MiB. A partial read no longer notices a lost chunk of
a layer, so `verify` checks for that by itself.

The JVM's share of 595 MiB in 4 GiB is from one observation of 0.2.0: 4,116 MiB resident, with a heap of 1,228 and a cache of 2,292.
A large pack's reservation is an estimate from the data structures: 5 MiB, and a byte per object.

## The search

`MemorySearchTest` generates a repository per seed, and sends bursts of each request kind to a front end with a heap of 96 MiB.
It fails on an exit, a request that does not end, a reservation that stays, or live data of over half the heap beyond what is reserved.

```sh
bin/test -pl system-tests -am -Dtest=MemorySearchTest -Dmemory.seeds=1..100
```

It has not yet found a crash, even in release 0.2.0. Seeds 1 to 4 with a heap of 256 MiB, and 2 to 5 with 96 MiB, passed on both
releases. That release has no reservation metrics, so only the other checks ran on it. The machine had a load average of over 100,
so a burst of 3 s probably did too little work.
