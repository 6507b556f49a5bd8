# The twelfth SSH channel closed its connection

- **Found by:** a model tester of failures that other Git servers have reported.
- **Symptom:** Of 16 clones over one `ControlMaster` connection, 11 failed.
- **Cause:** MINA enforces `MAX_CONCURRENT_CHANNELS` with an exception that ends the session.
- **Fix:** `GitChannelSession` refuses only the new channel, with `SSH_OPEN_RESOURCE_SHORTAGE`. OpenSSH then opens another connection.
- **Cost:** None.
- **Test:** `SshMultiplexingTest.servesMoreCommandsThanTheChannelLimit`.
