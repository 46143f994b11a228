# Retries after a pause made no progress on slow uplinks

- **Found by** a model that tested bursts on node processes (WB5). The last two causes showed in the simulator.
- **Symptom.** With 40 price sessions, 20 Mbit/s and 15 s between a 503 and its retry, 279 of 360 files were never acknowledged.
- **Causes.**
  1. A suspended dealing ended 10 s after its call, even with its certificate, and after 2 s if any other call waited.
  2. Members that were done began their lane masks, which delayed their receipts and signatures for the others.
  3. A new call merged a batch that had just shed its oldest calls with those calls again. That used 16 versions within a second, and each later attempt then needed a floor.
- **Fix.** The certificate stays in memory until the repeats arrive, and blocks only the calls of its own batch. A dealing without one continues for 60 s. A holder's lane masks also yield to the long sharings that it receives. A batch that was interrupted is not merged.
- **Tests.** `tests/faults/test_delayed_retries.py`, and `test_series_of_submissions_recovers_from_a_backlog_whose_oldest_calls_expire` in `tests/protocol/entry/test_overload.py`.
  On node processes, all 360 files were acknowledged within three calls, after 91 s.
  The burst of `test_slow_uplink_burst.py` needs at most two calls with seeds 1 to 20. Without the second fix, seed 16 needs three.
- **Cost.** An abandoned dealing uploads for up to 60 s more. Other calls wait for it half as long as it had run, so up to 10 s instead of 2 s.
