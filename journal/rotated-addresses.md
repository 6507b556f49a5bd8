# A running front end did not follow nodes that took each other's addresses

**Found by** a model tester of the replicated table, on real processes.

**Symptom.** Three nodes restarted, each at another's former address. They became ready, but a running front end failed every request until its own restart.

**Cause.** A client accepted a map from any node only at a seed's address that its cached map lacked. At all others, the handshake refused the unexpected node ID.

**Fix.** A request for the map that cannot be sent to the expected node is repeated for whichever node has the address. The cluster ID is still checked.

**Limit.** A front end reads `initial_members` once. If no address that it knows leads to a storage node, it needs a restart, as the runbook now says.

**Cost.** A second connection attempt for each request for the map that goes to a stopped node.

**Test.** `AddressRotationTest`.
