# `open_hours = inf` crashed a running node

**Found by** a model that tested the clients.

**Symptom.** The node exited with an OverflowError once it was ready.

**Cause.** The configuration had no upper bound.

**Fix.** A value above 1,000,000 is an invalid configuration.

**Cost.** None.

**Test.** `tests/node/test_config.py`.
