# The store simulation accepted refusals with an unrelated cause

- **Found by:** a model tester's review of the simulation.
- **Symptom:** Three checks would have passed a refusal that the request did not deserve. No such refusal is known.
- **Cause and fix:** Each looked for some disturbance, and now looks for the one that the error names.

| Error | Was accepted if | Now needs |
| --- | --- | --- |
| "repository ... not found" | Any required name was absent, or a repository with the source's name was ever private during the operation | The named repository was absent. For a push that has opened both: its source, by ID, was private after the request was sent, or the callback's own request found the target absent. |
| Any `InvalidRequestException` of a push | The two repositories were in different pools, or a delta base could be missing | The one of those two causes that the message names. Any other message is a violation. |
| "GC removed objects" | GC removed anything from the pool, and either the repository lost any history or the request read a quarantine | GC removed an object that the repository reached during the request; for a quarantine, one that the pushed tips reach or a delta base, and also a wrong clock or a push that outlasted the grace period or 30 s |
| An open quarantine is absent | The repository was detached | A detach excuses it only in a run that starts below cluster version 3, or after 30 s |

- **Cost:** None in the product.
- **Test:** `StoreSimulationTest`. With a planted bug that named the target instead of the private source in the 404, seed 37 failed.
  No bug was planted for the other checks.

**The grant of a private source.** A second model reviewed `PushOperation.canReadPrivateSource`, and found it as strict as the
simulation was before. It returns true only for a source that was private when the client opened it, for which `computePermittedObjects`
already allowed every state. Without it, a source that went from private to public and back got a 404 that no check excused. A client that
opened a public source still has no grant. The simulation has no client with a grant on a public source; `ConcurrentChangeApiTest` has one.
