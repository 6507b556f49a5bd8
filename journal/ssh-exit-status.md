# An SSH command that had succeeded could exit with 255

- **Found by:** one of five runs of `bin/test`, in `SshMultiplexingTest`. 389 repetitions of that test did not show it again.
- **Cause:** MINA's `ChannelSession.closeShell` sends EOF and then the exit status. OpenSSH, whose input has already ended, answers the EOF
  by closing the channel. If the server's thread is descheduled between the two packets, the client gets no status. With a delay of
  200 ms there, release 0.3.0 fails in the same way.
- **Fix:** `GitChannelSession` sends the status first. A command's writes have all completed by then.
- **Test:** `SshMultiplexingTest.exitStatusPrecedesEof`, which fails without the fix.
