# A replaced key could not request an older session's admission

- **Found by** a model that tested the nodes (WA1), and noted as part of K60. Its submission got 503 until another member had submitted.
- **Cause.** The request was verified only with the key in the session's version.
- **Fix.** Any later key of the member is valid too.
- **Test.** `test_new_key_requests_the_admission_of_an_older_session`.
- **Cost.** None is known; it was not measured.
