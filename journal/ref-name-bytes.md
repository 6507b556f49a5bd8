# The API lost the bytes of a ref name that is not UTF-8

- **Found by:** a model's review of the code.
- **Symptom:** Listings, the ref log, events and the pre-receive callback had U+FFFD in such a name, so two refs could look alike.
- **Cause:** Only paths had a Base64 form.
- **Fix:** Such a ref also has `name_base64`. A callback still rejects by `name`, which rejects all refs with that text.
- **Cost:** One optional field.
- **Test:** `PreReceiveTest.refNameThatIsNotUtf8AlsoComesInBase64`.
