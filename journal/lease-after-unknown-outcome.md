# A lease ended after one lost reply

**Found by** a model's review of the code. After a renewal with an unknown outcome, the lease expired during its work. Another front
end could then repeat that work, and the sweep could fence a long compaction or cancel a detach.

**Cause.** Each renewal is conditional on the version of the last one, which the holder had not learned.

**Fix.** When that condition fails, the holder reads the cell, and adopts its version if the record has the holder's own rank.
A later holder's rank is higher.

**Cost.** One read after each failed renewal.

**Test.** `LeaseTest.renewalKeepsTheLeasePastItsDuration`.
