# The third batch of a burst excluded live members on supported uplinks

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that checked a lead on overlapping backlogs, in the simulator.
- **Symptom.** With 74 price sessions of 2,000 lanes and 20 Mbit/s, the third batch excluded two of 12 members.
- **Cause.** [The estimate](busy-uplink-excluded.md) allowed 7 s per full batch, for claims and states. It omitted the lane opening's shares, which took the busiest member 16 s more. Queues reached 18 s.
- **Fix.** It allows 35 vectors instead of 14. With 150 sessions, no queue then exceeded the estimate, and everyone was counted. The number is measured on 12 members, and is no proven bound.
- **Failed attempt.** Draining the backlogs of ended batches one after another, instead of together, changed no estimate in that run.
- **Cost.** A member that pauses directly after a full batch is noticed 17.5 s later instead of 7 s, and after one such session 0.5 s instead of 0.2 s.
- **Test.** `test_third_batch_on_supported_uplinks_awaits_the_lane_shares_of_the_earlier_ones` in `tests/faults/test_slow_members.py`.
