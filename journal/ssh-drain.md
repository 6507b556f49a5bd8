# An idle SSH connection delayed the drain

- **Found by:** a model tester of operators' assumptions.
- **Symptom:** With one `ControlPersist` connection, a front end exited only after `drain_timeout`. Meanwhile its SSH port
  accepted connections and reset them, so a TCP health check still passed.
- **Cause:** The drain waited for every authenticated connection, since a client may still be reading the output of a command
  that has ended. The listener was never unbound.
- **Fix:** The listener closes after `drain_delay`. The drain waits for open channels, which a client closes once it has read
  their output. It also waits for a connection that had a packet in the last 2 s, which may be about to open its first channel.
  Later channels are refused, so OpenSSH connects again and reaches another front end.
- **Cost:** None.
- **Test:** `SshMultiplexingTest.drainFinishesRunningCommandAndIgnoresIdleConnection`.
