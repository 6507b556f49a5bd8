# No keep-alive while a large file was re-encoded

- **Found by:** a model tester of long transfers.
- **Symptom:** A fetch of a 200 MiB file that is stored as a delta was silent for 8 s.
- **Cause:** `PackSender` stopped its heartbeat when the pack began, since the response has only one writer at a time.
- **Fix:** `KeepAliveStream` shares a lock with a heartbeat. Each second, that flushes the buffered bytes, or else sends an empty
  data packet, as stock git does. The failure of such a send also fails the pack's next write.
- **Cost:** One uncontended lock for each write of a pack, and one short packet a second. It was not measured.
- **Test:** `OverloadTest.sendsKeepAlivesWhilePackIsEncoded`.
