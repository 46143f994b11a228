# Deferred histories had no bound

- **Found by** a model that measured [sustained load](sustained-load.md).
- **Symptom.** Memory grew with the backlog.
- **Cause.** Each holds a layout until a job of the lowest priority runs.
- **Fix.** Beyond 128, the oldest is written at once.
- **Open.** That run also excluded 1.4% of the live members, probably on its busiest machines. In the simulator, a member on a saturated host misses the coordinator's deadline.
  A longer deadline would move that limit, and without one a cheater that only claims to be slow would stall the batch. No fix was tried after that run.
- **Cost and limits.** The run on 1,000 nodes was not repeated.
- **Test.** `test_number_of_deferred_histories_is_bounded` in `tests/protocol/test_concurrent_histories.py`. `test_member_on_a_saturated_host_is_counted` is expected to fail.
