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

## Next steps

- Neither the simulation nor the chaos run has both formats in one cluster. `FormatHintsTest` and `ObjectFormatTest` do.
- The mix is not measured for SHA-1 repositories in a cluster that also has SHA-256 ones, where a front end reads each name once in 10 minutes.
- The warm-up of a front end has only SHA-1 requests. The first SHA-256 ones will deoptimize some code; that is not measured.
- The benchmark's scenarios that use JGit (`duplicates`, the JGit server) work only for SHA-1.
- The store's unit tests use JGit as their client, and so SHA-1. The simulation and the system tests cover SHA-256.
