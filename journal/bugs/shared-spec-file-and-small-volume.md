# A recurring rule hid another, and a small volume rejected a standing file

- **Found by** a model that tested the clients.
- **Symptom.** Of a weekly and a monthly rule with one `spec_file`, only the last ran. A volume of 0.4 rejected a standing file, although 0 is skipped.
- **Cause.** Actions were named by the path alone. The test for 0 preceded rounding and the selection of a row.
- **Fix.** An action's name has all fields of its rule. A lane whose final volume is 0 is skipped and reported.
- **Cost.** None.
- **Tests.** `tests/node/test_standing_periods.py` and `tests/files/test_partial_reads.py`.
