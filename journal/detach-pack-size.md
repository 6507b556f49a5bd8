# A detach was limited by the pack size of a push

**Found by** a model tester of the store. A repository that several pushes had grown beyond `max_pack_size` could not be detached.

**Cause.** A detach is one internal push, and had the limit of a client's.

**Fix.** A pack that was read from another pool has no such limit. The limits on a push's memory and expansion still apply.

**Cost.** A detach needs scratch space for the whole repository.

**Test.** `DetachLimitTest`.
