# A repository that took its name back lost its tokens

- **Found by:** a model's review of the fix for [reused names](reused-names.md).
- **Symptom:** A repository was renamed, another had its name for a while, and it was renamed back. Its tokens got 404, unlike in
  0.2.0.
- **Cause:** A name remembered one repository.
- **Fix:** The write that marks a release also stores the period in which the repository had the name, in a cell of its own. A token
  from one of a repository's periods opens it. A period ends before the release commits, so it covers no token for a successor.
- **Rejected:** A list in the name's cell must be bounded, so enough other repositories would evict the period.
- **Cost:** One cell for each period, from cluster version 3. A token that is older than the current period needs one more read.
- **Test:** `NameReuseTest.repositoryKeepsItsTokensAfterAnotherHadItsName`.
