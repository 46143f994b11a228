# A joint close on slow uplinks uploads four times as much (partly fixed)

[Measured timeouts](../office-close.md) have since brought the uploads under twice those of a fast network. The first result is still late.

- **Found by** a model that analysed a port of release 0.4.0's test with 74 sessions (K97), in the simulator.
- **Symptom.** 12 members on 20 Mbit/s close 74 price sessions of 2,000 lanes together. They are `delayed` for over a minute, waiting for shares of the sums and the lane masks. Then all finish and count everyone.
  It is no permanent stall, and no regression from 0.5.0. But a model-made review ran the test of 0.4.0 on that release: its first result took 19 s of an allowed 44, and its last 52 s.
  So the port's 240 s are less strict for the first result, and an expected failure keeps the 44 s.

| Sessions; uplinks (one seed) | Summation payloads, MB | Close to the last result, in steps of 10 s |
|---|---|---|
| 74; 1 Gbit/s | 694 | 10 |
| 74; 20 Mbit/s | 2,811 | 100 |
| 74; 20 Mbit/s, release 0.5.0 | 3,045 | 110 |
| 24; 20 Mbit/s | 697 | 30 |
| 10; 1 Gbit/s and 20 Mbit/s | 90 and 140 | 10 |

- **Cause.** The necessary 694 MB would take 23 s. Replicas finish at different times, so a neighbor filter's hedge expires, and it marks the remaining members as overdue for all filters.
  Further groups then compute the same values and request the shares again. Share collectors also hedge, and ask all holders.
- **Failed attempts,** with 24 sessions, which need about 220 MB. Five times `UPLOAD_VECTOR_COUNT` changed nothing. Without the overdue marks they took 488 MB, and with hedges that allow for the whole upload 469 MB.
  Both would lengthen the wait for a stalling cheater, which was not measured, so neither is in the code.
- **Tests.** `tests/faults/test_slow_uplink_close.py` passes with 74 sessions, in about 2 minutes of one core. `tests/open_bugs/test_summation_uploads.py` is expected to fail.
