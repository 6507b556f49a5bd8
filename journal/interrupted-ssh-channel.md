# An interrupted clone on a shared SSH connection kept its slot

- **Found by:** a model tester of long transfers.
- **Symptom:** Clones over one `ControlMaster` connection kept their slots and channels after Ctrl-C.
- **Cause:** When the client closes a channel, MINA closes it gracefully, which waits for the pending write. That write waits
  for window space that the client never grants.
- **Fix:** `GitChannelSession.handleClose` closes the output streams at once, which fails the write.
- **Cost:** None.
- **Test:** `SshMultiplexingTest.interruptedCloneEnds`.
