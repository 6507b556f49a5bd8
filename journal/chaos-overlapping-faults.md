# The chaos run injected one fault at a time

- **Found by:** a model's comparison of the chaos run with the bugs that testers found.
- **Symptom:** The run could find neither the [loss of the last good copy](last-good-copy.md) nor the
  [outage after a zone loss during a move](zone-loss-during-move.md). It truncated only the two newest files, and all its tags were lightweight.
- **Cause:** Each fault ended before the next began, although the fault model allows any combination.
- **Fix:** Eight more faults are in the default round. Five run existing faults concurrently or during moves, two replay the sequences
  of those bugs, and one truncates any file. Two thirds of the tags in each batch are now annotated or tags of tags.
- **Cost:** A default seed has 34 faults instead of 26, so a seed number gives another order than before. `ChaosTest` keeps its three faults.
- **Tests:** `DiskDamageTest`, `PackInspectorTest.tagOfTagNeedsBothTagObjects` and `CloneFilterTest.rejectsCloneWithoutTagObject`.

**Staying within the model.** Only one node of a combined fault loses data, and it is the node with undetected flipped bits if there is one.
`CORRUPT_REPLIES` is not combined with anything: beside a damaged disk, it would make two replicas return bad copies.

**Tags.** A tag object is a function of the ref's name and commit, so the clients need no more shared state to know which objects a clone
must have. The checker's commit graph treats a tag as a node with one parent, so the existing isolation check covers tag objects.

**Result.** Seeds 52101 to 52105 passed with only the new faults, in about 9 minutes. The faults have not been run against a build that has
either of those two bugs, and no run has measured how many tablets were moving when a fault began.
