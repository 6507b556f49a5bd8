# A corrupt pack on an open stream was refused only after the timeout

- **Found by:** a model's review of the code.
- **Symptom:** A client sent 10,000 or more objects with a wrong trailer, kept its stream open, and got no answer.
- **Cause:** The read-ahead filled several blocks before the first was scanned, and only a valid trailer or the end of the
  stream stopped it.
- **Fix:** It also stops when the stream has no bytes available, and blocks only once all that it has read is scanned. The front end's
  stream reports that after 50 ms without input.
- **Rejected:** No such delay. HTTP queues 64 KiB, so every block of 500 KiB would seem to pause, and the scan would be serial.
- **Cost:** A push whose client pauses is scanned in smaller blocks. It was not measured.
- **Test:** `SshTransportTest.refusesCorruptPackOnAnOpenStream`.
