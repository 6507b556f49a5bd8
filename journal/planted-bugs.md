# Planted bugs

A model that wrote none of the checks made eight changes to commit 0b8f7ca, without reading the tests. Each ran once against
the tests of its module; those of backup ran against `cli` and the system tests of backup. A bug counts as found only by a test
that passes without it. The goal was 7 of 8. The tests found 4 of the 7 that turned out to be bugs.

| Change | Found by | New test, which fails with the change |
| --- | --- | --- |
| A long list of replaced tips includes those of siblings | | `ReplacedTipsTest` |
| The removal of an event mark ignores its version | `EventFeedTest` | |
| A detach loses the record of a change of settings | `EventFeedTest` | |
| A rebase ignores the attributes of replayed commits | | `CommitApiTest` |
| A merge checks the permission on its source | | `CommitApiTest` |
| Prune deletes the transfer records | Six backup tests | |
| The restore guard ignores SSH keys | `BackupGuardTest` | |

The eighth change made a compaction keep only the first of a chain of dead bases. No test found it, nor did one written for it:
`DeltaPlan` stores an entry whole if its base is dropped, so by reading it loses nothing.

`RandomOperationsTest` and seven simulation seeds already failed on that commit, so they could hardly find anything.

The review of the same code found two defects between features that were each correct alone. Replaced tips let the readers of an
imported fork fetch the history of its parent. Relocation compared rows, which stopped being chunk IDs when chunks began to
share them.

## Second round

Another model made eight changes to commit 5603b2b in the same way. Each ran against the tests of its module, and that of backup also against
76 system tests. **They found 2 of 8.** The other system tests were not run, and might have found the first of the misses.

| Change | Found by | New test, which fails with the change |
| --- | --- | --- |
| A retried push ignores that GC has removed an ancestor | The simulation, `InterleavingTest` | |
| GC's second mark skips a member whose record is unchanged | The simulation | |
| A filtered fetch gets deltas against blobs that it may lack | | `ThinPackTest` |
| An expired replaced tip stays cached beside a newer one | | `ReplacedTipsTest` |
| A push that spans two batches hides events of later ones | | `EventFeedTest` |
| Compaction marks a private upstream's entries as public | | `PrivateSiblingTest` |
| A new chain of backup packs omits unchanged tips | | `BackupTest` |
| A merge ignores a nested `.gitattributes` | | `MergeDifferentialTest` |

The simulation finds races. The misses are in paths that need a particular size, cache state or combination of options, which its
workload does not generate. One more example each does not close that gap.
