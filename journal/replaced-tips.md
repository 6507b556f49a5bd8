# Fetches that race with a force push

**Found by** a model tester, from public reports against other Git servers.

## Fix for SSH

An SSH command is one request, and P6 allows what the repository reached during the request. The server read the repository
again for the fetch, and so lost the tip that it had advertised. `GitSession.openForFetch` still reads it again and checks access.
If a want is no longer reachable, and the repository and its settings are the same, it serves the advertised state instead.
A pack or another listing ends that. The cost is one more lookup of the wants when a ref has changed, and an idle command holds
its state. `SshTransportTest.fetchGetsReplacedTipOnlyFromItsLastAdvertisement` shows it in both protocol versions.

## Why HTTP has no fix

Over HTTP the listing and the fetch are two requests. If the force push commits between them, no ref reaches the want at any
instant of the fetch. P6 forbids that fetch to succeed, and git accepts no pack without its want. The server cannot make git list
the refs again, and cannot delay the force push until the fetch, since it does not know whether one will follow.

`--unshallow` of a replaced tip needs the line `unshallow ID` and the history of that commit's parents. Only the commit names its
parents, and the client sends only its ID. Answering means reading an object that the repository does not reach, and shows that the
pool has it. After a GC the commit is not stored at all. The client can fetch the parents by ID.

### Checked again: `ref-in-want`

Another model found that this argument omits the v2 capability `ref-in-want`. With it, git sends ref names, and the server resolves them during the fetch,
which P6 allows. It was tried with git 2.56 as both client and stateless HTTP server, with the change made just before the fetch request:

| Change | Command | Without | With `ref-in-want` |
| --- | --- | --- | --- |
| Force push and prune | `fetch` of all branches, `clone --mirror` | not our ref | succeeds |
| Force push and prune | `clone`, also with `--single-branch` | not our ref | fails in the client, with "update_ref failed for ref 'HEAD'" |
| A branch is merged and deleted | `clone`, `clone --mirror`, `fetch` of it or of all branches | succeeds | unknown ref |

So it does not fix the clone, and breaks a more common race: the server gets no ID for the deleted branch. It was not built. The argument for
`--unshallow` holds, since the client names that commit only by its ID.

## A design that was built and removed

It served objects that no ref reaches, and so weakened P6.

### Problem

Of 300 clones beside 3 force pushes a second, 9 failed with "not our ref" in release 0.2.0. Stock git serves any object that it
still stores in protocol v2. We cannot, because a pool holds the objects of other forks.

### Options

| Option | Why not |
| --- | --- |
| Remember advertised tips on the front end | The next request can reach another front end. |
| Search the ref log for the unknown ID | It has IDs and no numbers, an admin can clear it, and a detach copies it. A requested GC could not end the access without another record. |
| Keep the old target in the ref's overlay cell | A second force push overwrites it, and a layer merge deletes it. |
| One cell per repository with a list of tips | Force pushes of different branches would conflict. |
| **One cell per force push or deletion, in the same write** | Chosen |

The cells sort newest first, and the read that returns a repository's refs returns the first 9. A fetch looks at them only if it
names an ID that the refs do not reach. It then computes what the tips reach whether or not the pool has the ID, so that its
duration shows nothing of a sibling fork. The result is cached until the repository changes. Only a repository with over 8
unexpired cells needs another metadata read for that.

No clock decides what GC may remove. GC deletes the cells that have expired by its own clock, and marks from the others. A front
end with a slow clock therefore never serves a removed object: it no longer finds the cell. A time that is over one grace period
in the future counts as expired, or one push with a wrong clock would keep its garbage for years.

A requested GC is the same GC with a grace period of 0. It applies to the whole pool, because its purpose is to remove an object
from storage, and any member's replaced tip could reach that.
