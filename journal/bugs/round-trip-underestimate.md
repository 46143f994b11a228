# The round trip stayed at 0.1 s while queues held seconds

- **Found by** a model, in the [repeated offers](../repeated-frames.md).
- **Cause.** The answer to a repeated probe was taken for the next probe's. A sample also counted for at most three times the estimate, which had decayed before the next sample.
- **Fix.** Probes have numbers, and a neighbor's second slow answer in a row counts up to the time of the first.
- **Test.** `test_round_trip_follows_lasting_queues_also_beyond_the_probe_interval` in `tests/protocol/test_clock.py`.
- **Cost.** One field in each probe and reply, in protocol 6. A neighbor that never falls silent is still not probed.
