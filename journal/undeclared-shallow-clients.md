# A go-git fetch into a shallow clone was incomplete

- **Found by:** a model tester of Git clients.
- **Symptom:** go-git fetched a revert into a depth-1 clone and exited with 0, but the tree was missing.
- **Cause:** go-git omits its `shallow` lines in a fetch without a depth, and the bitmaps subtract each have's whole history.
- **Fix:** For that agent, the pack has all that the new commits introduce, unless a parent among the haves holds it, and is
  not thin.
- **The fix missed protocol v2,** which go-git 6 uses by default: only v0 read the agent. Both versions now hand their
  capabilities to `FetchArguments`. It is the only behavior that depends on the agent.
- **Rejected:** Taking each have for a shallow commit would resend the whole history for a branch from an older commit. It
  was not built.
- **Cost:** go-git's fetches read the graph nodes of the new commits, and can resend restored objects.
- **Test:** `WireProtocolTest.goGitGetsObjectsThatItsUndeclaredShallowCloneLacks`.
