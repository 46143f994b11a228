# `fetch-earlier` timed out with many versions and an offline neighbor

- **Found by** a model that tested rosters.
- **Symptom.** With 16 versions, every call exceeded the client's 150 s.
- **Cause.** The node waited 10 s for that neighbor in each version.
- **Fix.** A neighbor that times out is not asked again in the same call.
- **Cost.** Results that only it has need another call.
- **Test.** `test_silent_neighbor_costs_one_timeout` in `tests/alliance/test_earlier_rosters.py`.
