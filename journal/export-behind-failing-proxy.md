# A proxy's 404 retired every exported copy

**Found by:** a model tester of release 0.2.0.

**Symptom:** The export exited with 0, and all copies were under `@retired`.

**Cause:** `ApiClient` read only the status, and the export took 404 for a deletion.

**Fix:** Only a problem document counts as an answer of a front end. A copy is retired only after a successful listing lacks
its repository. See [the design](transfer-records.md).

**Cost:** Another listing after a 404.

**Test:** `BackupGuardTest.proxys404RetiresNoCopyAndOmitsNoRepository`
