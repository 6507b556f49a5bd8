# A stopped node still held its ports

**Found by** a model tester who repeated `bin/test`. `StoredFormatTest` failed with "port is in use" in 3 of 9 runs.

**Cause.** `cluster stop` took a process without a command line for one that has exited. The kernel closes its sockets later.

**Fix.** `NodeProcesses.waitForExit` also waits until the node's ports are free.

**Test.** `StoredFormatTest`, which reuses its ports. No test forces the race.
