# Pushes without a quorum failed one timeout after another

**Found by** a model tester of the store. Of 10 pushes to one pool that lost the quorum, the Nth was refused after N timeouts.

**Cause.** `NumberAllocator` reserves numbers under a mutex, and each holder waited for its own timeout.

**Fix.** A push that was waiting while a reservation failed makes its own, outside the mutex. Passing the holder's exception on
would be one timeout faster, but that exception can be the cancellation of another request.

**Cost.** None with a quorum. Without one, a waiting push spends up to two timeouts here.

**Test.** `NumberAllocatorTest.waitersOfAFailedReservationCallTheTableConcurrently`.
