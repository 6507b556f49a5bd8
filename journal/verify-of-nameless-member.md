# Before salvage, verify could detach the wrong repository

- **Found by:** a model's review of the code.
- **Symptom:** A recovery had lost the name of a member that needed a repair by detach. `verify` then failed with "not found". If another
  repository had taken the name, it detached that one, left the damage, and reported a repair. The salvage command that it suggested
  could also name such a member, and so another pool or none.
- **Cause:** Both used the name in the member's record, which need not lead to that member until salvage has run.
- **Fix:** The repair detaches the member that it has read. The suggested command has the name through which the pool was verified, or no
  name if that repository was repaired, since it may have left the pool.
- **Limit:** The report still lists such a member under the name in its record, which is its only one.
- **Cost:** None.
- **Tests:** `PoolRepairTest.verifyRepairsMemberWhoseNameIsLost` and `VerifyCommandTest.suggestsSalvageByTheNameThatLedToThePool`.
