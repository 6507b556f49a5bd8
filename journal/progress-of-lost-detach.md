# After a lost detach, a repository could have no more events

- **Found by:** a model's review of the fix for [revived repositories](revived-repository-id.md).
- **Symptom:** A recovery left both the source and the copy of a detach. After the feed had published a change of one, the pushes
  to the other had no events.
- **Cause:** Both share one `EventProgress`, but their sequences come from different pools, and one can be far ahead.
- **Fix:** A progress from another member is lowered to the sequence at which this member's log starts in its pool. After an
  ordinary detach it is never above that.
- **Cost:** In that case, the feed repeats the events of that log.
- **Test:** `SalvagerTest.nameKeepsItsIdIfItLeadsToTheSourceOfALostDetach`.
