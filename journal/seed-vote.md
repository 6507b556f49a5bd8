# A new process joined the first cluster that answered

**Found by** a model that read [node-identity.md](node-identity.md), and reproduced in the simulation.

**Symptom.** One seed's address has passed to a cluster with the same secret. A starting front end, command or node could adopt that cluster.

**Cause.** The cluster ID came from the first tablet map.

**Fix.** `SeedVote` accepts an ID that most seeds name. Failing that, it waits until every seed has been asked, and accepts an ID with more votes than any other. On a tie the process waits and logs the answers.

**Still open.** If the other cluster has more answering seeds, the process adopts it. A majority cannot be required: recovery from two lost nodes, and a cluster whose initial members were replaced, both start from one seed. A front end has no disk on which to remember the ID. No check of the answers can help: the process's configuration, with the same secret and one address that leads to the other cluster, is also a valid configuration for that cluster, which it must then join. Only a setting that differs between the clusters excludes this, and the secret is one. `newClientRefusesOtherClusterWhileAllItsSeedsAreDown` is expected to fail.

A second model checked that argument against `SeedVote`, and found no gap. Comparing the initial members' IDs and zones would not separate two clusters that were configured from one template. Comparing addresses would refuse a cluster whose nodes have moved. A longer wait would only postpone the choice. A setting for the cluster ID would help only those who set it, like a separate secret.

**Cost.** The first map takes the answers of most seeds. Without those it takes up to 2 s, the timeout of a ping.

**Test.** `ClusterIdentityTest`.
