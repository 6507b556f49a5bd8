# Undo of deletions and force pushes

## The problem

After a wrong force push or deletion, the ref log had the old ID, but no call accepted it, and GC removed it after 15 minutes. The busy
repository loses 90 tips a second, which is 54 million in a retention period of 7 days. So retention could add no round trip to a push, and GC could
not read a week of the log every 15 minutes. [The manual](../docs/undo.md) has the rules, and [the storage format](../docs/storage-format.md#retention) the cells.

## The choices

Only the chosen side of each was built, so the reasons are arguments.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What keeps lost history? | The ref log, which GC folds once into 32 buckets of bitmaps. A push puts one more empty cell. | A hidden ref per loss: 54 million refs, which every listing and reachability test must skip. Comparing the bitmaps of two GCs: it misses what was pushed and lost in between. |
| What is in a bucket? | What its tips reach and neither the refs nor a newer bucket do, so all buckets together are about one bitmap | Whole closures: 32 copies of the default branch's history. The price is that a gap in the log must drop all older buckets. |
| Does the log hold object numbers? | No. GC looks the old IDs up in batches. | Numbers would save that lookup, but a detach changes them. |
| Where is a deleted repository? | Its record moves to another key, so every reader and writer finds it absent | A flag in the record: each of about 20 readers would have to test it, and one that forgot would serve it. |
| Whose time is in a log record? | An estimate of the storage nodes', which the table client refreshes by pings | The front end's: one that is behind would end a retention early. The time of the first GC that sees the record: a restore would succeed for a grace period after its retention. |
| How are timers polled? | In the read that polls the GC queue | A poll of their own, every 10 s, broke the test that counts an idle front end's reads. |
| What does a detach do? | It pushes the lost tips under temporary refs, and folds the copied log again | Leaving them in the old pool: a restore would copy, and take as long as the history is large. |
| What is a restore in the feed? | A `create` with `restored`, which readers of 0.3.0 already handle | A new type: such a reader would keep the repository deleted. |
| What does a cluster below version 4 do? | It retains nothing, and refuses the two fields | A front end of 0.3.0 would collect what the others had promised. |

## Results

Three storage nodes and one front end on 8 cores of a machine with a load of 70 on 32, in one run. The repository is django's default branch, with 430,885 objects. It was force-pushed back to its
100th commit, and its only fork was deleted. Automatic GC, a detach with a compaction, and a restart of all processes followed.

| Request | First | The next three |
| --- | --- | --- |
| Restore of the fork | 219 ms | 65 to 77 ms |
| Restore of the branch | 182 ms | 31 to 40 ms |

Clones of both passed `git fsck --connectivity-only`. `RetentionTest` counts the same reads for a restore with 100 refs as with 5,100.

**The worst case misses a second.** Behind 270,000 updates that no GC had folded, which is 15 minutes of the busy repository, a search of the whole log took 1,547, 874 and 778 ms. Those
updates were in 270 records. It was not profiled.

| Planted bug | First failing seed of the store simulation |
| --- | --- |
| A log record has the front end's time | 15 |
| A restore accepts any live object | 26 |
| GC does not mark from deleted members | 40 |
| A detach copies no lost history | 104 |
| A restore does not exclude its objects from a running GC | None within 150 s. `RetentionTest` has the interleaving, and fails. |

## What went wrong

- The first clock failed without a majority of the nodes. After a recovery from one survivor, salvage then failed, since its GC reads the time. `RecoveryTest` found that. A
  minority now gives an unconfirmed time, at which nothing expires.
- A deletion registers its repository's ID, and reserving an ID purges a deleted holder. So the loser of two concurrent deletions would have purged the winner's
  result. That was found by reading, and has a test.
- A bucket is closed only together with what its member reached when it was folded. GC therefore marks that too, and folds a bucket again if it is newer than its scan of the members.
- A backup's pack request names any live object, so it served retained ones to an admin of `*`. GC now stores what only retention keeps. Until the first GC after a loss, that
  request still serves it, as in 0.3.0.

## Next steps

1. Run the busy repository for hours with retention. Its pool gains about 20 million objects a day that no GC frees for a week, and a
   detach copies them and looks up a week of old IDs. Neither was measured.
2. A restore reads the log back to the last GC, one page after another. Read ahead if that misses a second on a real network.
3. GC reads each deleted fork and each `j` cell of its pool, as it reads each member. A pool with a million retained forks was not run.
4. The chaos run has no expiry, and no ref restore in a busy repository. The simulation has both.
5. Salvage ends all retention in a damaged pool, even of intact deleted forks, and `verify` does not report a damaged deleted repository.
6. A crash, a detach or a split of a tablet can leave a needless timer until its time, which `expires_at` can set years ahead.
