# Constant pushes starved other writes

**Found by** a model's review of the code. A deletion, a detach, a repair by `verify` or a push of many refs failed with "conflicted
with other writes 100 times". Clearing the ref log and a change of settings had the same fault.

**Cause.** Each commits only if no push has committed since it read the repository.

**Fix.** They use the `PushPause` [of forks](fork-with-stale-refs.md). A repair pauses the whole pool, since restoring dead objects
conflicts with every member's pushes. A pause no longer needs an unchanged repository record, which pushes of many refs replace, and a
write that gives up ends its pause.

**Open.** A push waits for at most 5 s, so an attempt that takes longer can still be starved. A longer wait was not built: it would
hold the requests of every pusher for one slow detach. Front ends of 0.2.0 ignore the pause.

A detach's later attempts now [cost only the changes](pool-renewal.md#rounds-that-follow-the-change).

**Cost.** Pushes wait while such a write retries. Each read of a repository has one more key.

**Test.** `PushPauseTest` and `PoolRepairTest.repairSucceedsDuringConstantPushesToAnotherMember`.
`KnownRequestIssuesTest.slowDetachSucceedsDuringConstantPushes` is expected to fail.

**Checked again** by another model, which read `PushPause`, `Detacher` and `AdmissionController`. A fix is possible, but only at the pushes' cost.
The move must be conditional on every ref, so no push may commit during the last attempt. A waiting push holds its slot, and the push queue
times out after 10 s, so a longer pause of a busy repository would refuse pushes for the sake of a request that can be repeated. A shorter
attempt would need incremental copies of the ref log and of the comparison of refs, which were not built. The check also found that
[one writer ended the pause of others](shared-push-pause.md).
