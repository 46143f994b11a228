# A removed column was published

- **Symptom.** `attributes` had no effect on a JSON or copied announcement, so a column that the organizer had removed reached every member.
- **Cause.** Only the spreadsheet reader applied it. The dashboard also omitted the parameter once its field was empty.
- **Fix.** It selects the attributes of any source, and an unknown name is an error. The dashboard lists a document's attributes and sends an emptied list.
  Other parameters without effect are errors: `sheet` and `decimal_separator` without a spreadsheet, read options with an encoded submission, and a second value of a single parameter.
- **Unchanged.** A schedule repeats the session that it was given, whose attributes are already public.
- **Tests.** `tests/node/test_disclosures.py` and `tests/dashboard/test_announced_settings.py`.
