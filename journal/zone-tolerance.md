# A cluster gave up its tolerance of a zone's loss silently

- **Symptom:** After `remove-node` had taken a zone's last node, two replicas of every tablet were in one zone, and the status
  page said "healthy". The replacement of a dead zone's replicas and a restart with another `zone` had the same result.
- **Fix:** The removal needs `--accept-fewer-zones`. The status, a metric and an alert count the tablets that have no quorum
  without one of their zones, whatever the cause.
- **Where the check is:** in the placement group, against the map that it changes. A check in the command alone lets two
  concurrent removals empty a zone. Before cluster version 4 the request cannot carry the consent, so the command checks.
- **Clusters of one or two zones** have nothing to give up, and report nothing. The records of removed nodes show that there
  were three zones. They do not show a node's former zone, so from version 4 the map also has a flag.
- **Rejected:** not replacing a dead zone's replicas. Three replicas in two zones survive more faults than two do.
- **Test:** `ZoneToleranceTest`, in the simulation.
