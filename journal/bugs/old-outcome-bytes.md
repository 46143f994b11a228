# A stored outcome of 0.3.0 was served with a further byte

**Found by** a model that retested the upgrade.

**Symptom.** The result was the same, but the downloaded outcome differed from the one that 0.3.0 had served.

**Cause.** The store reassembles an outcome when it is read, and its progress had gained the format version.

**Fix.** Format 3 is encoded without that field.

**Cost.** None.

**Test.** `tests/upgrade/test_version3_outcomes.py`.
