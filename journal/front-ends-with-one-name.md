# `finalize-upgrade` can miss an old front end

This bug is open.

- **Found by:** a model tester of the replicated table, once in 10 attempts.
- **Symptom:** With two front ends that listen on `127.0.0.1:8080` of different machines, `cluster status` shows one. If that is the new one,
  the finalization succeeds. The old one then answers 503, and writes nothing.
- **Cause:** A front end's name comes from its address, and its record replaces any other of that name. That is how a restart replaces
  the record of the old release.
- **Options, none built:** One record per name and release would refuse every finalization within 10 s of the last restart, which the manual
  allows. Adding the host name has the same effect once, since 0.2.0 sends none.
- **Test:** `UpgradeTest.finalizationIsRefusedForOldFrontendWithTheNameOfANewOne` is expected to fail.
