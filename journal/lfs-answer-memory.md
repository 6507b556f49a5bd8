# LFS answers exhausted the heap

- **Found by:** a model tester of the REST API and the callbacks.
- **Symptom:** 200 anonymous batch calls whose 3 MB answers were read late ended a front end with a 512 MiB heap.
- **Cause:** A call reserved 256 KiB, and then held an answer of up to 4 MiB until its client had read it.
- **Fix:** The reservation grows with each 64 KiB of the answer. Answers of over 128 KiB leave half of the query memory free,
  and all LFS calls a quarter, so slow readers do not exclude API queries.
- **Rejected:** Streaming the answer would keep one connection to the LFS server open for each slow reader. It was not built.
- **Cost:** A large answer gets 503 while that memory is taken.
- **Tests:** `DelegationTest.reservesMemoryForLfsAnswer` and `refusesLfsAnswerThatExceedsFreeMemoryOrSizeLimit`.
