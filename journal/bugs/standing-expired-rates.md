# A rule counted expired rates

**Found by** a model that tested the changes to standing rules and the file reader (VD2).

**Symptom.** A rule averaged a rate of 2024 with the current one, without an alert. A manual submission rejected the file.

**Cause.** Without `date_column`, a rule read its file with an empty period, so no column such as `Expires` was checked.

**Fix.** The reader gets every calendar period. The check compares only dates, so it is no query on a cost. Days could bisect the dates of one file, so the period needs an approved format unless it names the file.

**Cost.** An organizer can see in which month, or other approved period, a reused table stops being valid. A rule with an undated file needs one manual submission when the topic changes to another calendar format. Sessions of different periods no longer share a reading.

**Test.** `tests/node/test_standing_overrides.py`.
