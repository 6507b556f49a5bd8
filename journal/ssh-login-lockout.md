# No SSH key could log in after the connection limit was reached

- **Symptom:** After 128 refused logins at a limit of 128, no key could log in until a restart.
- **Cause:** At the limit, `SessionLimiter` asks which connections have no channel. That called `Session.getService`, which throws
  during `Event.Authenticated`, since MINA starts the connection service afterwards. The entry had been added, and the listener that
  removes it had not. A drain called the same method on any authenticated connection.
- **Fix:** A connection's first channel stores the service in an attribute, so the count is defined in every state. The listener is
  registered before another connection is closed.
- **Test:** `SshMultiplexingTest.loginsOverTheConnectionLimitLeaveNoEntry` fails without the fix.
