# The prover's memory test failed now and then

- **Found by** a model that ran the tests in parallel.
- **Symptom.** It failed twice.
- **Cause.** Inferred: `tracemalloc` also counted other tests' threads and caches, and the limit leaves only 170 KB.
- **Fix.** The test measures in a fresh process, as it has since 0.3.0. It passed 100 of 100 runs beside other load.
- **Cost.** None.
- **Test.** `tests/crypto/test_range_proof.py`.
