# A hidden default branch was advertised

- **Found by:** a model tester that followed leads from the source.
- **Symptom:** The `HEAD` of a reader's clone named the hidden ref.
- **Cause:** `ls-refs` took the invisible ref for an unborn one.
- **Fix:** It omits `HEAD` if the target is hidden.
- **Cost:** None.
- **Test:** `WireProtocolTest.hiddenDefaultBranchIsNotAdvertisedAsUnborn`.
