# A change of an LFS lock was sent twice

- **Found by:** a model's review of the code.
- **Symptom:** If the LFS server's connection closed before its answer, it got the call again, and would refuse a lock that it had
  just created. If both answers were lost, the client got 503, which means that nothing changed.
- **Cause:** `HttpURLConnection` resends any request whose body it has buffered.
- **Fix:** Locking and unlocking stream their bodies, and get 504 without an answer. Pre-receive, SSH authorization and the other
  LFS calls only ask a question, and are still resent once, as documented.
- **Cost:** In that mode the JDK discards the body of a 401. The status was thought to become 504, but `passesOnStatusOfLfsServer` shows that it arrives.
- **Test:** `DelegationTest.resendsOnlyIdempotentLfsCall`.
