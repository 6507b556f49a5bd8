# `import --update` overwrote an unrelated repository

**Found by:** a model tester of release 0.2.0.

**Symptom:** A private source had the name of a new public fork. The update replaced the fork's refs, and so published the
source.

**Cause:** A ref log without ordinary pushes counted as proof of an import, and a new fork's is empty.

**Fix:** The cluster records which source each imported repository came from. See [the design](transfer-records.md).

**Cost:** Needs cluster version 3. A repository that 0.2.0 imported needs `--adopt` once.

**Test:** `ProvenanceTest.refusesUnrelatedPublicForkUnlessAdoptedAsPrivate`
