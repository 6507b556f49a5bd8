# The eviction of one SSH command closed its whole connection

- **Found by:** a model's review of the code.
- **Symptom:** When a stalled clone was evicted or timed out, every other command on its `ControlMaster` connection failed too.
- **Cause:** `SshChannel.disconnect` closed the session, since closing a channel takes a packet that a stalled client may not read.
- **Fix:** If the connection has other channels, only that channel is closed. The command's blocked write fails at once, whether it waits for the
  channel's window or for the socket.
- **Cost:** A shared connection whose socket is stalled stays open until its write times out. Its evicted commands hold no slot meanwhile.
- **Test:** `SshMultiplexingTest.evictionOfStalledCloneKeepsOtherCommands`. No test stalls the socket of a shared connection.
