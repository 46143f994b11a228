# A period's last week counted as the period

**Found by** a model that tested the changes to standing rules (VD4). Release 0.5.0 has it too.

**Symptom.** A first export of December 25 to 31 gave December an input of 3,000 instead of 1,452, without an alert.

**Cause.** A first export was suspect only if it had rows after the period.

**Fix.** It needs a row on or before the period's first day, unless the rule declares the file complete. [standing-provenance.md](../standing-provenance.md) has the options and the cost.

**Test.** `tests/node/test_rolling_exports.py`.
