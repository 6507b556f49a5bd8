# Some requests of a transfer were not retried

**Found by:** a checker of recorded requests.

**Symptom:** One 503 failed `backup`, `import` or `export`.

**Cause:** The first listings ran outside the retry loop. A refused or dropped connection of `git fetch` did not count as
retryable.

**Fix:** They are retried like the others.

**Cost:** An unreachable cluster is reported only after a minute of retries, each of which is printed.

**Test:** `BackupGuardTest.commandsRetryTheRequestsThatPrecedeTheirTransfers`
