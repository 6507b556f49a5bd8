# A crash during a cluster's first start left groups without a quorum

**Found by:** a model's review of the code, and reproduced in the simulation.

**Symptom:** The nodes crashed within their first few Raft writes. After their restart some groups never elected a leader, and the
cluster did not become ready.

**Cause:** An initial member stored each group's replica in a write of its own. After the first of them its store was no longer new,
so the next boot joined the remaining groups as a learner. A group with two such replicas had no leader to admit them.

**Fix:** The store's first write holds the records of all initial replicas.

**Cost:** None. A write of their own was tried first. It shifted every simulated schedule, so the records share the existing one.

**Test:** `FirstStartTest`. Three of its five crash points fail on the former code.
