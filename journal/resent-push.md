# A resent push is reported as rejected

This bug is fixed for direct connections and TCP load balancers. It is open behind an HTTP proxy that keeps its client's
connection open after a push's advertisement.

- **Found by:** a model tester of Git clients.
- **Symptom:** libcurl repeated a POST after a lost connection. git printed `[remote rejected]`, although the ref had moved.
- **Cause:** libcurl's `Curl_retry_request` resends a request if its connection was reused and no byte of the response has arrived.
  git's POST always reused the connection of the advertisement. The second copy has a stale old ID.
- **Fix:** A push's advertisement, and the probe that git sends before a large push, are answered with `Connection: close`. The
  POST is then the first request of its connection, and git reports its loss as a transport error.
- **Cost:** One more TCP and TLS handshake for each push over HTTP, and two for a push over `http.postBuffer`. It was not measured.
  git no longer resends a push that was lost before it arrived, either.
- **Tests:** `WriteOutcomeTest.gitDoesNotResendPushWhoseReportIsLost`, run with git 2.39 and 2.56, and
  `probeBeforeLargePushClosesItsConnection`. `resentPushIsNotRejected` is expected to fail.

## Why a front end cannot fix the rest

`Connection` applies to one hop, so only the proxy can close its client's connection. Once a second copy arrives, its bytes are those
of a second client of the same subject that races with the same update. P4 requires a rejection for that client, and the same
bytes in the same state get the same answer. So a fix needs a value that differs between two runs of `git push`:

| Carrier | Why it fails |
| --- | --- |
| The `session-id` capability | git sends it only with `transfer.advertiseSID`, which is off by default. |
| The nonce of `push-cert` | Only a signed push returns it. |
| Other capabilities | git returns their names, and no value that a server can choose. |
| A cookie | git keeps none without `http.cookieFile`. |
| A redirect of the advertisement to a URL with a nonce | Every push would print "warning: redirecting to", and would fail with `http.followRedirects=false`. The path would have to pass each proxy's routing rules. |

- **Failed attempt:** Before a rejection, the front end searched the ref log for an equal push of that subject, and answered
  "outcome unknown". That broke P4 without any fault: 3 of the chaos seeds 31001 to 31006 failed, since two clients had
  deleted the same tags or created the same branch. The change was undone.
- **Rejected:** Answering `ok` would let both racing pushes win.

## Checked again

Another model read `Curl_retry_request`, and found no further carrier. It resends only while no byte of the response has arrived, headers included, so a
front end could send its headers before it commits. That is no fix: it cannot know that they have passed the proxy, and a lost connection can lose them
too. `Expect: 100-continue` would give such proof, but only the client can send it.

## No answer is right in both cases

A stub server advertised the capabilities of a push, with a new random value in `session-id`, `push-cert`, `agent`, a cookie and an `ETag` each time.
Three runs of one `git push` sent it four POSTs, since it dropped the response to the third. With git 2.39.5 and 2.56.0 in their default
configuration, all four were equal byte for byte, headers included. So compare two executions:

1. One git process pushes. The proxy receives the whole report and loses its client's connection, so libcurl sends the POST again.
2. Two git processes with the same token read the same advertisement and push the same update. The second POST arrives after the first report.

The connection that tells them apart ends at the proxy. An advertisement does not help, since any third client can ask for one and then push nothing.
So the front ends can see the same bytes at the same times in both. The second POST must not be rejected in the first execution, and P4 requires its
rejection in the other. Only the proxy or the client can remove the resend.
