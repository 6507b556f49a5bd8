# Fault tests of the upgrade, slow nodes, maintenance and group splits

These are a model's tests. It wrote none of the code under test. All ran on 8 shared cores of a saturated machine, so they give no timings.

## Method

Three storage nodes and two to five front ends ran as processes, with a grace period of 5 to 8 s and a sweep every 10 to 12 s. The
scripts are not in the repository.

| Clients | Their record was checked for |
| --- | --- |
| 4 to 8 git clients push into two repositories, with files of up to 1.5 MB and force pushes. They list the ref through a random front end after each push, and clone whole, shallow and filtered. | No acknowledged ref is lost or stale. Every clone passes git's object checks. |
| 3 to 6 REST clients create, fork, commit, add and delete branches, rename, change settings, clear ref logs, detach, collect, compact and delete. | Every read equals the client's model. A refused request has no effect. No 500. |
| One reader follows the feed through all front ends, with one cursor. | Each repository's events equal its changes: none missing, repeated or reordered, and each with the name of that time. |
| `backup create` runs in a loop. | Each repository in each snapshot has a state that it had during that command, and none is missing or extra. |

Each run ends with `verify` and `backup verify`.

## Found and fixed

| Defect | Found by | Fix, and its test |
| --- | --- | --- |
| Clones through a new front end failed while all storage nodes ran release 0.3.0, as they do in the documented rollback. Bulk reads had a new request field, whose comment said that older releases ignore it. They refuse it. | The first rolling upgrade | The receiver derives the flag from the connection. It refuses the field from a client, so every test of bulk reads over sockets now guards this. `ServerConnectionTest` |
| After a ref log had lost an unpublished page, the feed dropped the marks of all later pushes. Incremental backups then succeeded with the old refs until a salvage. Release 0.3.0 compared fingerprints, and copied them. | Reading `EventBatch` | Such updates get a record of the type `UNREADABLE`, once per end of the log. `RefLogTest` |

Nothing in the build runs release 0.3.0, so **only a run against that release finds another defect of the first kind**. It needs new front ends
with only old storage nodes: one new replica hides it.

## Runs after those fixes

| Run | Pushes, events, snapshots | Result |
| --- | --- | --- |
| Upgrade from 0.3.0, rollback, second upgrade and finalization, one process at a time, with backups by both releases | 2,095; 5,673; 18 | No violation, and no request failed. The script's call of `verify` was wrong, here and in the next row. |
| 200 s of kills, pauses, and emptied or rolled-back disks, and kills and pauses of front ends | 1,188; 3,984; 19 | No violation. Two requests failed with their killed front end. |
| Old and new processes side by side, with pallets/flask pushed by the old release, compacted by each, and again after the finalization | 3,438; 5,943; 7 | No violation, and no request failed. Clones and single files of that repository were right at six stages. |
| The same faults and a starved node, while 24 metadata tablets split into 48 | 1,745; 6,053; 39 | No violation. One request failed with its killed front end. |
| The upgrade again, with the code for splits, and a split after it | 1,766; 4,768; 17 | No violation, and no request failed. |
| Two of three disks are emptied after the splits, and `recover-tablet` runs | Not counted | Every ID, name and ref is kept. Public repositories became private, as documented. The next backup listed all repositories. |
| The upgrade with a split once more, on the final code for splits | 1,989; 5,366; 21 | No violation, and no request failed. |
| 240 s of faults and splits on that code | 1,367; 4,558; 24 | No violation. Three requests failed with their killed front end. |

After each of the last four, all repositories were deleted through a front end that was then killed. Within 35 s no chunk, index cell or outbox
cell was left, nor a cell of any pool that a snapshot had named. The fixtures of formats 1 to 3 open whole, and the store simulation passed 3,000 new
seeds, and the table's simulation of splits 200. The checks of the feed and of the snapshots each caught a planted bug.

## Changed fault tests

| Change | Verdict |
| --- | --- |
| `requestsToFollowersDoNotDeposeLeaderThatHasQuorum` expects reads to succeed. | As strict: it and its former body both caught two planted bugs, an election without a pre-vote and a probe that expires the heartbeat timeout. But refusal is still the behavior before a finalization, so the former body is back as a test at cluster version 3. |
| `ReturningDiskTest` waits 100 ms after a write. | As strict, by reading. The assertions are unchanged, and the wait only makes the older copy differ from the disk. No promise says which two replicas have a write. |
| A sweep reads pages of at least 16 keys, since seed 552 missed a time limit. | It changes only the simulation, since the real page has 4,096 keys, and it removes pages of 1 to 15 keys from there. It hides no unsafe deletion: seeds 1 to 2,000 pass with a minimum of 1. Seed 552 is among them, but later commits have changed its schedule, so its failure was not reproduced. |

A leader that counts its own copy before the sync was caught by one scenario test, and by only 1 of 40 random schedules. The new
`SlowDiskPowerLossTest` catches it in 6 of its 12 seeds. Without that bug it passed 600 seeds, and the schedules with gray faults 460 new ones.

## Wrong guesses

- Two unpublished detaches are reported as one, so a deleted repository seemed able to stay in all later snapshots. The listing of a
  backup publishes the first detach, which prevents that. `IncrementalBackupTest` now guards it.
- The watermark's thread reads the store's sequence number while the next write syncs, so it seemed able to pass the durable one. RocksDB
  shows a synced write only after its sync.

## Not tested, and next steps

1. No run cut real power: killed processes keep the page cache. The simulation drops unsynced writes, but raises the watermark on the
   store's thread, so it does not cover the overlap of the two syncs.
2. If the disks of all nodes are restored from a copy, the feed reuses its positions under the same tags. Once it has passed a backup's
   cursor again, that backup misses the changes in between. This is from reading, and outside the fault model; the manual says to pass
   `--full`. A checksum of each shard's last event in the cursor would detect it.
3. A backup reads every event since the last one, and at most 32 per request from one shard. Measure it beside a repository with thousands of pushes a second.
4. Repeat the rolling upgrade after each change of the protocol. An upgrade from release 0.2.0, and splits with more than three real nodes, were not run.
