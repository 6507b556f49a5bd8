# The push limit on distant storage

## The problem

During an overload, `PushBacklog` admitted as many waiting pushes as had ended in the last second. If a push takes L seconds even without a queue, a limit of N serves N/L a second.
For L over 1, each limit thus lowered the next, down to the minimum of 16. The refusals then never ended, since each one prolongs the overload. The tests had only a constant rate on distant storage, which starts no refusal.

## Options

| Option | Result |
| --- | --- |
| Scale the limit by twice the pool's minimum push latency, if that is over a second | Chosen. Nothing changes while the quickest push takes under 0.5 s. |
| End an overload a fixed time after its first refusal | Not built: in a real overload, the queue would grow again each time. |
| Never go below the backlog from before the overload | Not built: at three times the capacity, that backlog is already seconds long. |

The figures are from the queue model of `PushBacklogTest`, with a capacity of 1,000 pushes a second. No real cluster was measured.

| Load | Minimum latency, s | Served per second, before | After |
| --- | --- | --- | --- |
| 200 a second, 30 s after an overload | 1.2, 2 and 4 | 8 to 17 | 200 |
| A rise from 200 to 400 a second | 1.2, 2 and 4 | 14 to 23 | 400 |

## Next steps

- A push that ends early, for example with an invalid pack, lowers the minimum until no push of its pool is running. The limit can then collapse as before. Count only the pushes that have committed.
- Measure a busy pool with a real round trip of 150 ms or more.
