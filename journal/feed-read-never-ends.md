# A backup of a busy cluster never started

**Found by:** a model tester of the operator's tools, in unreleased code.

**Symptom:** At 15 ref updates per second on an overloaded machine, `backup create` had copied nothing after 90 s.

**Cause:** It read the event feed until a page was empty.

**Fix:** A page has `has_more`, and the reader stops when that is false. A short page proves nothing, since each shard's read
has its own limit, and the time of an event depends on clocks.

**Cost:** A new response field. With a front end of 0.2.0, the reader still needs an empty page.

**Test:** `BackupGuardTest.feedReadCatchesUpAlthoughNoPageIsEmpty`
