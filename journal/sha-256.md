# SHA-256 repositories

Git 3.0 is to make SHA-256 the default. JGit's `ObjectId` has five `int` fields, and its parsers assume 40 digits. The goals: one
implementation for both formats, SHA-1 pools unchanged and within 3% of their speed, and SHA-256 within 1.25 times their CPU.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Layout of an ID | Five `int` fields, and a subclass with three more | A SHA-1 ID keeps its 32 bytes of heap and its hash code. A `byte[]` would take 56, and four `long` fields 48. |
| The zero ID | Those of both formats are equal, and each keeps its length | About 140 uses test for absence, and need no format. Only code that prints or stores one does. |
| Where the format is stored | The pool's control record, and each data chunk's record | Both fields are absent for SHA-1. The copy lets salvage read a pool whose metadata is lost. |
| Tests | `GIT_DEFAULT_HASH` selects the format of a process | Stock git, the history generator and the load drivers inherit it, and constants such as the zero ID stay constants. |

## The format in protocol v2

The capabilities of protocol v2 name the format, and the client cannot change it later. They had needed no read of the repository.

| Option | Result |
| --- | --- |
| Read the repository (3af8de43) | Doubles the reads of a poll. The median poll took 6.1 ms instead of 4.4, and the mix 6% more CPU. |
| Cache the format of a name | Not built. Deleting a repository and creating it in the other format is the remedy for a wrong push, and every front end with the old hint would then fail its clients. The front end that sees the mismatch is often not the one with the hint. |
| Hints that belong to an epoch (b4f1d15a, `FormatHints`) | Chosen. A front end reads one cell twice a second while it has fetches. A change that would make a hint wrong rewrites the cell and waits 1 s. A cluster without SHA-256 needs no hint at all. |

The wait rests on the rate of clocks, but no safety property does: each command compares the client's format with the repository's.

## Measurements

`86787ad0` against the same with only the object-format commits. Four clusters ran at once on 32 idle AMD EPYC cores, each with 3 storage
nodes and a front end on 5 cores and its clients on 3. The variants changed cores between the three runs. Each run has two samples.

```sh
GIT_DEFAULT_HASH=sha256 bin/packtable-bench load local --storage-nodes 3 --frontends 1 --frontend-mebibytes 4096 \
    --workload fleet --objects 100000 --repositories 200 --phases warm-up:65:6,a:20:6,b:20:6
# and: --workload writers --file-bytes 256 --pause-seconds 1 --phases warm-up:40:64,a:12:64,b:12:64
```

| Mean (range) | Before | SHA-1 | SHA-256 | SHA-1, always reading |
| --- | --- | --- | --- | --- |
| Mix at 565 requests/s: ms of server CPU per request | 5.05 (4.56 to 5.56) | 4.94 (4.70 to 5.24) | 5.14 (4.70 to 5.79) | 5.25 (4.99 to 5.78) |
| Median poll, ms | 4.5 (4.4 to 4.6) | 4.4 (4.2 to 4.7) | 4.7 (4.5 to 5.0) | 6.1 (5.6 to 7.0) |
| 64 writers: pushes/s | 923 (881 to 972) | 909 (872 to 987) | 893 (829 to 977) | |
| 64 writers: ms of server CPU per push | 4.75 (4.49 to 4.99) | 4.76 (4.44 to 4.90) | 4.81 (4.47 to 5.13) | |

SHA-1 is within 2.3% of the commit before, and SHA-256 takes 1.04 and 1.01 times its CPU. Single samples differ by up to 20%, so
only the means resolve 3%. The figures include JIT compilation. The processor has SHA instructions for both functions.

django/django, converted with `git fast-export | git fast-import` (572,052 objects, 532 refs), went through import (17 s), fork, clone, 20
pushes, GC, compaction, `verify`, a mirror clone with a static pack, and `git fsck --strict` of git 2.56. The refs were equal. A generated
SHA-256 history of 8 million objects was imported through a front end with 2 GiB of heap.

`GIT_DEFAULT_HASH=sha256 bin/packtable-bench chaos` passed seed 1 with the fixes below: 173,818 operations, 19,561 acknowledged pushes and 47 faults.

## What went wrong

- `SegmentWriter` first took the format from the objects that it was given, and defaulted to SHA-1. A later change that appends a
  chunk without its objects then wrote corrupt SHA-256 segments. The full chaos run failed on that, and 1,000 seeds of the simulation did not. The format is
  now a constructor argument.
- An import named the format of each fork. If the parent's name had passed to a repository of the other format, it failed instead of retrying.
- 100 million SHA-256 IDs, the limit of a push, do not fit one buffer.
- With git 2.39, a push of the other format to an empty repository prints `unexpected capabilities^{}`, not the message about the algorithm.

## An independent test

A local cluster of 3 storage nodes and 2 front ends had both formats, with pallets/flask and jqlang/jq in each. All three defects were in `FormatHints` or its caller.

| Defect | Evidence | Fix |
| --- | --- | --- |
| A token for an exact name learned that a private SHA-256 repository had taken the name. | The v2 capabilities said `sha256`, where the API said 404 and a missing repository gives `sha1`. | Such a token gets `sha256` only after a read of the repository. The table above has the cost of always reading. |
| Concurrent creations of a name in the other format fenced each other's reservation during the wait, in every attempt. | Two took 116 s, and one ended in 503. Of four, three did. | A front end waits once for each release of a name. Two or four now end in 2.0 s, with one 201 and otherwise 409. |
| A clock that is a month ahead expires the release of a name, and a wrong hint then failed clients for up to 10 minutes. | Found by reading. `FormatHintsTest` deletes that cell. | A listing of the refs removes its front end's wrong hint. |

A wrong hint gave no wrong answer: `ls-refs` and `fetch` compare the client's format with a state that they read. The hints are still an exception to
the rule that front ends cache nothing mutable, and no absence: they cache the epoch's cell, or its absence, for 1 s.

Nothing else differed between the formats, or from git, except that archives of either format lack git's comment with the commit ID:

- Full, shallow, deepened and partial clones had the objects, refs and boundaries of a clone from git itself, with git 2.39 and 2.56, in v0 and v2, over HTTP and SSH.
- `bin/compare-api` found no difference in 40 samples of each call on the converted flask.
- Signatures, abbreviations, `export-subst`, submodules, merges, undo, detach, GC, static packs, 9,000 refs, ref logs and events were right.
- IDs, page tokens, sources and packs of the other format changed nothing, and caused no 5xx.
- Import, export, backup and restore kept 19 mixed repositories equal, also after two had exchanged their names.
- `RecoveryTest` and `DifferentialTest` pass with `-Dtest.object.format=sha256`. `bin/test` runs them only for SHA-1.

With a store that silently creates SHA-1 pools, 211 of the 229 front-end tests and 354 of the 362 system tests for SHA-256 fail, and so does the store simulation.
No simulation had run the invalidation of hints. `FormatSimulationTest` does, and fails in its first seed without the wait.

## Next steps

- The chaos run has one format per cluster, and `FormatSimulationTest` has only empty repositories.
- A hint could carry the start of the name's use. Tokens for an exact name would then need no read for the capabilities of a SHA-256 repository.
- The mix is not measured for SHA-1 repositories in a cluster that also has SHA-256 ones, where a front end reads each name once in 10 minutes.
- The warm-up of a front end has only SHA-1 requests. The first SHA-256 ones will deoptimize some code; that is not measured.
- The benchmark's scenarios that use JGit (`duplicates`, the JGit server) work only for SHA-1.
- The store's unit tests use JGit as their client, and so SHA-1. The simulation and the system tests cover SHA-256.
