# An emptied node was ready without the replicas that were moving off it

- **Found by:** a model tester of the replicated table.
- **Symptom:** A new node crashed while tablets moved to it. Their source restarted with an empty disk and reported ready, so the operator
  emptied a second node. Eight metadata tablets then had no quorum.
- **Cause:** Readiness ignored every replica that was moving out, and nothing rebuilds such a replica. Its lost endpoint was still one of three voters.
- **Fix:** Readiness ignores it only if it has been caught up since the node's start.
- **Rejected:** Never ignoring it would make each source unready at the end of an ordinary move. Rebuilding it would add membership changes in
  the middle of a move.
- **Cost:** Such a node is not ready until the destination returns or the move is cancelled after `dead_node_timeout`.
- **Test:** `MoveSourceReadinessTest`.
