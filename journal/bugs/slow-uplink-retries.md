# Bursts on slow uplinks needed up to five calls

- **Found by** a model that tested 0.5.0 (LI4, K54, K97).
- **Symptom.** With 9 members on 20 Mbit/s, 40 concurrent submissions each answered 503 up to four times.
- **Cause.** A batch was discarded when one of its calls ended. Frames also wait behind shares, so most members looked down: owners cycled through their issuers, and sent busy holders' offsets to 6 verifiers.
  Allowances for uploads counted round trips, and so shrank as the uploads lengthened those.
- **Fix.** A batch continues until its ended calls are repeated. An issuer is kept while most others are silent too, and every holder with an offset is awaited. The allowances count seconds.
- **Tests.** `tests/faults/test_slow_uplink_burst.py` allows two calls again, for six seeds; all of 15 seeds passed. `tests/protocol/engine/test_repeated_requests.py` has the batch.
- **Cost.** Other calls wait up to 2 s for the repeat of an ended one. If most neighbors are down, the first issuer is kept for up to 10 s.
