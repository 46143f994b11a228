# A read error made a valid announcement answer 413

- **Found by** a model that checked a record of requests.
- **Symptom.** The node restarted after a read error while it checked an announcement's constraints, and answered "link fewer lanes". No client retries that.
- **Cause.** The restart raises an error inside each running request, and this handler took it for the solver's.
- **Fix.** Once the store has stopped, every request's rejection becomes 503.
- **Cost.** None.
- **Test.** `test_handler_cannot_turn_a_restart_into_a_final_error` in `tests/node/test_aborted_jobs.py`.
