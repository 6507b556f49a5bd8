# A response missed compactions after a failed read

**Found by** a model's review of the code. After one failed metadata read, a response did not look for compactions for 2 minutes.
With a shorter grace period, the chunks of the large file that it was sending could be deleted meanwhile.

**Cause.** `PoolRefresher` paused so that an outage would not delay the response by the table's timeout every second.

**Fix.** After a failure it reads in the background, one read at a time, until one succeeds.

**Cost.** Up to one read a second for each such response during an outage.

**Test.** `PoolRefresherTest`.
