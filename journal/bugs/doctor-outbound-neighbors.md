# `doctor` counted outbound-only neighbors that were down

- **Found by** a model that tested rosters.
- **Symptom.** It exited with 0 with 6 of 8 neighbors down, of which 3 were outbound-only.
- **Cause.** A member that cannot be probed counted as usable.
- **Fix.** Such a neighbor is `unreachable-peer` if the node reports it as down. There is no cost.
- **Test.** `tests/alliance/test_outbound_diagnosis.py`.
