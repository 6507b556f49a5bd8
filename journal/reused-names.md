# A token opened the next repository of its name

A token for `OWNER/NAME` must not open another repository that later takes the name. [Access](../docs/access.md#reused-names)
has the rules. Related: [a name that is taken back](name-taken-back.md), [a lost history](lost-name-history.md) and
[its expiry](name-history-expiry.md).

## Recording the release

- **Found by:** a model tester of access control. After `a/old` was renamed, its token read a new private repository of that name.
- **Fix:** `NameHistory` marks each rename or deletion as pending before its commit, and records the time after it. After a
  crash, the next repository of that name supplies the time.
- **Failed attempt:** Recording the time only before the commit. A model tester opened the next repository with a token from
  in between, in 16 of 16 rounds.
- **Rejected:** `id:` patterns alone leave existing tokens open. Comparing `iat` with the repository's creation would refuse
  a token that is issued first and then creates and pushes.
- **A mistake:** A model tester paused a deletion until its name had been reused. It then recorded a later release, which revoked
  the next repository's tokens. The release now checks the name between its read and its conditional write.

## Two clocks

Release 0.3.0 compared `iat` with the release exactly, and let a token without `iat` open any repository of its name. With a
signer 30 s ahead, an old token wrote to a new private repository.

A token that a fast clock signed just before the deletion can have the same bytes as one that a right clock signed just after it.
No rule accepts one and refuses the other, so both are refused, with the advice to grant `id:ID`.

| Option | Result |
| --- | --- |
| Refuse only an `iat` in the future | The old token works as soon as its `iat` has passed. |
| Refuse every exact name once it is reused | Needs no clock, but a forge that signs names as 0.3.0 documents could never use that name again. |
| A margin of 5 minutes (chosen) | Safe for any clocks within the margin. Tokens for a reused name that are signed in those 5 minutes are refused. |

Three rules narrow what a larger difference can do. An `iat` over a minute in the future counts as absent. A release is dated no
earlier than the latest `iat` that its front end has checked, up to a day ahead, so that one wrong token cannot close names for
years. A repository that takes its name back applies the margin at both ends of its earlier period.

A token without `iat` opens only a name that no other repository has had, or a repository that it named itself. For that it is
identified by 96 bits of its signature.

An SSH key must open a new repository at once when its `repositories` are set. Dating the key 5 minutes ahead would do that, but would
also use up the margin of its other names. So that request writes an empty period with the key as its creator, for each name in doubt.
Release 0.3.0 reads those cells: after a rollback, a creator's token still opened its repository, and an older token did not.

The SSH authorization callback had the same defect, since one answer serves a command for 10 s. The front end now reads the
repository's ID before it asks, which costs one read.

With the margin, the rule for future times and the rule for absent ones removed, 9 tests of `NameReuseTest` and `SshTransportTest` failed.

## Still open

Each has a test in `NameReuseTest` that is expected to fail.

- Clocks that differ by over 5 minutes, with a token that the releasing front end has not seen. Taking the release's time from a
  majority of the storage nodes would leave only the signer's clock.
- A front end whose clock is ahead records a future time, and no token for that exact name opens the next repository until then.
  Lowering that time on a later read would let any slow clock reopen the name to old tokens.
- Backups do not hold the history, and a restore gives each SSH key a new time. The next step is to put `name_start_micros` and each
  key's time into the snapshot.
