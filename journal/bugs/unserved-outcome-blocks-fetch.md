# One outcome that no neighbor could serve blocked `fetch-earlier`

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** Every call reported all later results of that version as unavailable.
- **Cause.** A neighbor that had failed once was not asked again, to bound the cost of a false list.
- **Fix.** It is skipped only once its failures in the call add up to 10 s. Neighbors without failures are asked first.
- **Cost.** A false list costs up to 20 s per call, instead of 10 s per version.
- **Test.** `tests/node/test_earlier_result_parts.py`.
