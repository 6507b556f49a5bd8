# Forks could repeat the ID of a deleted fork

- **Found by:** a model's review of the code.
- **Symptom:** 5,000 forks of a parent that a future clock had created did not get 5,000 IDs. A creation refuses only the ID of
  an existing member, so a fork could get the events and `id:` grants of a deleted one.
- **Cause:** A fork sorts after its parent, so all shared one millisecond, and differed in only 20 random bits.
- **Fix:** If the clock is over a second behind the parent, the fork takes a random millisecond within that lag.
- **Cost:** The `time` of such a fork's `create` event, which was already in the future, is up to 12 days later.
- **Test:** `MemberIdTest`.
