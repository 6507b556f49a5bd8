# An adopted fork drew its siblings into its pool

**Found by:** a model tester of the operator's tools, by reading unreleased code.

**Symptom:** After `import --adopt` of a fork with a pool of its own, later imports of its source's siblings joined that
pool.

**Cause:** Any adopted member stored the [pool link](transfer-records.md).

**Fix:** Only upstream does.

**Cost:** None.

**Test:** `ImportPoolTest.adoptedForkDoesNotDetermineThePoolOfItsSiblings`
