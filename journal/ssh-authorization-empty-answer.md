# An empty SSH authorization counted as valid

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** The answer `{}` allowed public reads and hid private repositories, instead of failing with "retry later".
- **Cause:** An absent `permission` was parsed as `null`.
- **Fix:** The field is required.
- **Cost:** A forge whose JSON encoder omits null fields must send this one.
- **Test:** `DelegationTest.forgeDecidesWhatSshKeyMayDo`.
