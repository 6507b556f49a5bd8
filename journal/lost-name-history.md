# After a recovery, an old token opened the next repository of its name

- **Found by:** a model tester of recovery.
- **Symptom:** Tokens for deleted repositories got 404 before `recover-tablet`, and 200 from 9 of 40 successors after it.
- **Cause:** A lost `name_history` cell read as "never reused".
- **Fix:** A repository's record stores when it took its name, in the write that gives it that name. The first read of a history
  partition after a lossy recovery stores the time. A lost release precedes both, so a token that is older than both is refused.
- **Rejected:** The time of the recovery alone refuses every existing token and key for the tablet's names. Setting all those keys
  again would open exactly the reused names. The time of the name alone refuses, for good, a token that precedes a creation.
- **Cost:** After a recovery, a token or key that was issued while its name was free must be issued again. One field in the
  record and one cell in each partition, from cluster version 3.
- **Tests:** `NameReuseTest.oldTokenDoesNotOpenNextRepositoryAfterTheHistoryIsLost` and
  `oldTokenDoesNotOpenRepositoryThatIsCreatedAfterTheHistoryIsLost`.
