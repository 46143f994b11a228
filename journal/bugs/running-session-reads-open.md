# A running session reads `open` after a crash (open)

- **Found by** a model that checked the record of clients' requests.
- **Symptom.** With an `fsync` of 300 ms, a node that was killed just after it had reported `running` reported `open` until it heard of the close again. A withdrawal that it then acknowledged was not counted. 0.3.0 does the same.
- **Cause.** The status shows a close before it is stored.
- **Open,** but it no longer loses a request: the holders acknowledge those, and a frozen shard refuses one. In three simulated runs, a withdrawal after such a crash got 409.
  Final states are reported only once they are stored. Delaying `running` likewise was rejected, because standing submissions and the passes of a profit session act on the same status.
- **Cost.** None, because the product is unchanged.
- **Test.** `tests/open_bugs/test_reported_states.py`.
