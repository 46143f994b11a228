# A resent announcement opened a second session during an adoption

- **Found by** a model that checked the record of clients' requests.
- **Symptom.** Two open sessions had one document, under consecutive roster versions.
- **Cause.** The request searched the earlier versions, awaited the feasibility check, and announced under the version that was the newest by then.
- **Fix.** The request starts again if the newest version has changed.
- **Cost.** The document is validated again.
- **Test.** `test_announcement_that_is_resent_during_an_adoption_returns_the_first_session` in `tests/node/test_temporary_refusals.py`.
