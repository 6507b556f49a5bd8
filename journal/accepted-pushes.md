# What a push may contain, and how a large one is split

## Problem

The push checks covered every message of git's fsck, and were taken to cover all that git cannot read. They did not. A tag
of 63 bytes, a path of 2,200 levels and a 300-byte ref component were accepted, and then failed clones. A pack without the
empty tree was refused, although git accepts it. A history that had arrived in several pushes could not be restored,
because a restore was one push.

## Decisions

| Case | Options | Choice |
| --- | --- | --- |
| Deep path through a shared subtree | Store each tree's height; or visit a tree once per level instead of once per commit | Once per level. It needs no format. An inherited entry keeps its depth, so only changed paths are walked, and the limit on compared tree bytes bounds the extra visits. |
| Empty tree | Add it to every pack; or add it when the connectivity check misses it | On a miss. In every pack, it would make each small push into a pool that has it a push with a duplicate, which costs round trips. The price is a second connectivity check in the rare case. |
| Ref names | Refuse in the name check; or only on creation | On creation, and not in an import or detach. Refs that 0.2.0 stored can still be updated, deleted and restored. |
| Splitting | Split ahead by size; or bisect after a refusal | Bisect. The client knows neither the front end's limits nor what its pack expands to, and a history that fits stays one segment. Each level can waste one upload up to the limit. |

`refs/heads/HEAD/x` is refused although stock git's server accepts it: git 2.39 and 2.56 both fail to clone such a
repository, because the name conflicts with `origin/HEAD`.

Splitting by commits is not enough. A squash of several pushes is one commit, so its blobs are split too.

## Test

`AcceptedPushTest` mutates objects and ref names, and clones and restores whatever is accepted. Its four fixed cases failed
before the change. The mutations found no further case; their only failure was the test's own, a NUL in a ref name, which the
protocol reads as the start of the capabilities.
