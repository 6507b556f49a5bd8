# A salvaged pack depended on another fork

**Found by** a model tester of the operator's tools. A damaged ref had merged a fork's commit. After the salvage, the fork was
deleted, and the saved pack could not restore the ref.

**Cause.** The pack omitted every object that any member still reached.

**Fix.** For each changed ref, the pack has the verified objects that its former value reaches and its new value does not. If
the former history cannot be computed, or a ref snapshot is lost, any verified object counts as part of it. Always saving the
whole pool would be simpler, but one lost chunk would then cost the operator the size of the largest repository.

**Cost.** Larger packs, up to the whole pool in those two cases.

**Test.** `SalvagerTest.savesObjectsThatOnlyAnotherMemberStillReaches`.
