# Standing submissions and files seen before were read without ranges

**Found by** a model that tested files and clients.

**Symptom.** An invoice of 2400 and a credit note of -150 were stored as two loads of 1125. Valid files with a rate per mile, or with `950,120` as cost and volume, were refused. A lane with a volume of 0 rejected a standing file.

**Cause.** To limit costs instead of rejecting them, both paths replaced every range with ±10^16. The reader also uses the ranges to recognize credit notes, parts of a cost, rates and stray delimiters.

**Fix.** `parse_file` takes the ranges that interpret the rows separately from the limits. A standing file is interpreted under its approved terms. A file seen before is interpreted under the first range that it met for each lane, because under the new one an organizer could query it through those rules. A lane's only row is also checked for a credit note, and a lane with volume 0 is skipped and reported.

**Cost.** A file's record also stores the IDs of the sessions that brought it new lanes. A record of 0.3.0 has none, so the next session supplies the ranges once. If any lane's first range is over 20 times larger or smaller, a rate needs `distance_column` or `unit_rates`. At first that range decided the unit, and a model that retested it got 2.50 stored for a load.

**Test.** `tests/node/test_standing_rules.py`.
