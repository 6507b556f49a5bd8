# A load generator that is cheap and still checks every answer

## Problem

Clients and servers share one 32-core machine. Stock git cannot be the load: one `git clone` of the 2-million-object
history spends about a minute in `index-pack`, and a process start alone costs 3 to 5 ms there. Yet an answer that is not
checked could be wrong, and the tips move while the load runs.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Client | pkt-lines over one blocking HttpCore connection, drained in the calling thread | Stock git, for its cost. A pooling HTTP client, because it retries and hands each buffer to another thread (not measured). |
| Expected answers | Each pushed object is unique, so a set is summarized by its count and the sum of its IDs, and summaries add up along a branch. Stock git computes the base history's once. | Asking git for each expected set: seconds per request. |
| Client state between runs | None. Commit n of a branch is a function of the seed, and the model is replayed up to the refs that the server shows. | A state file, which an interrupted run leaves stale. |
| Where pushes edit | 32 directories per branch | The whole tree. By estimate, ageing would rewrite most files of a popular fork, and git would then deflate most of the snapshot for each depth-1 clone. That would inflate the ratio. |
| Threads | Platform threads for clones, virtual threads for the rest | Virtual threads for all: one that hashes 500 MB is never preempted. |

The generator plans the whole object graph without content, then produces, hashes and deflates each path's versions in
parallel. 2 million objects take 29 s on 32 cores, JVM start included. The first parameters gave 283 packed bytes per
object at 100,000 objects; after shrinking the edits, 2 million objects gave 222, because whole objects are a smaller
share of a long history. The committed parameters give 237.

## Failures

- The first client sent `Git-Protocol: version=2` with the receive-pack advertisement. `git http-backend` then omits the
  service line. Stock git does not send the header for a push.
- JGit refuses the `unborn` argument of ls-refs, which it does not advertise. The client no longer sends it.
- `taskset --all-tasks` fails if a thread of the JVM exits while it runs, so pinning the clients is retried.
- With its default maximum heap, the clients' ZGC grew until the machine had almost no memory left. It now has a soft
  maximum of 4 GiB.
