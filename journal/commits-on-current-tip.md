# Commits on the current tip

## Problem

100 writers on one branch got 30 API commits a second, at 35 attempts each, and one writer got 47. The goal is 500.

## Limit

A commit needs two durable writes in sequence, and the next one needs its result. At 2 to 5 ms each, a queue that publishes one at a time
cannot pass 100 to 250 a second. So calls must be applied to results that are not published yet. The serial work is then a tree edit, its
hashes and its share of one push.

## Design

- The oldest call of a ref applies those behind it on the heap, and pushes the last commit. Each call keeps its ref log entry, as a follower of
  [that write](group-commit.md), and its permission checks.
- A call takes only a success or an unknown outcome from another thread. One that fails ends the chain before it, and later runs first, against
  published state and with its own memory. A refused push is halved until the refusal is one call's.
- A merge finds its base from the stored tip and the topics merged since, because the graph has no unpublished commit. A rebase reads its target's
  history, so it runs alone. So does every call if there is a pre-receive callback, which must be able to read its old ID.
- A queued merge first runs once against the stored tip on its own thread, so that the leader finds its objects cached.
- Between front ends, the winner of a race starts its next chain while the loser rebuilds a longer one, so the loser could starve. From its first
  lost race, a front end takes an advisory lock in order of arrival. An uncontended call pays one read for that.

## Measurements

One run of 87762dd on 32 idle cores, with 3 front ends, 3 storage nodes, no TLS, and 100 closed-loop writers spread evenly over the front ends. Each figure is one period of 8 to 10 s.

| | Calls a second | p50 / p99, ms |
| --- | --- | --- |
| Commits of one file | 628, 814 | 146 / 466, 119 / 177 |
| The same from one writer, for 3 s | 110 | 8.5 / 18 |
| Merges of 6,000 topics with one file each | 304, 366 | 304 / 1,330, 274 / 312 |

**Merges missed the goal.** The leader looked up and read, one merge after another, the subtrees that another front end had changed since the call's
arrival. It now reads the directories of the whole chain in one batch per level. The first merge on the caller's thread doubles a call's CPU, and its gain was not measured by itself.

The same set-up, once, shortly before 0.4.0, in periods of 4 to 5 s. The first period of each kind ran code that was not compiled yet.

| | Calls a second | p50 / p99, ms |
| --- | --- | --- |
| Commits of one file | 540, 693, 723 | 169 / 482, 142 / 193, 137 / 172 |
| Merges | 429, 551, 530 | 187 / 1,090, 183 / 228, 187 / 214 |

**Warm merges now meet the goal, narrowly.** In a profile on 8 busy cores, the leader's serial work was 22% of the front ends' CPU: 9% for the push and its pack, 8% for the merges, and 2% for the lock.

## Next steps

- The front ends of one ref take turns, so many of them make the chains short. Forwarding these calls to one front end would keep them long.
- Time the merges for minutes, and with TLS.
- Chains of merges from different forks need a push with several sources.
- The chains are tested in `CurrentTipApiTest`, and those of commits in the chaos run. Merges are not in the chaos run, and neither kind is in the store's simulation.
