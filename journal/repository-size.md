# The size of a repository

`size_bytes` must fall when a ref is deleted, and must not depend on sibling forks. Object sizes are in the local indexes,
at 38 bytes per object, so summing 8 million of them reads 300 MB.

A counter in the repository's record would make all pushes to one repository conflict, and repositories of release 0.1.0
would lack it. Sums per segment do not answer for a subset of the segment. Neither was built.

The size is computed on demand from a checkpoint: a bitmap and its total. A query reads the sizes of the objects that
differ, and stores a new checkpoint once more than 500 do. Forks share a checkpoint of their parent's branches and tags.
Pushes pay nothing unless the repository has a limit; then each is conditional on all of its refs.

On pallets/flask the first query made 13 table calls, and its result equals the sum of `git cat-file`'s sizes. The first
query of a large repository reads all its local indexes, and so does the first one after GC has removed an object of its
checkpoint. That has not been timed. Pages of sizes in number order, at 4 bytes per object, would make it cheap.
