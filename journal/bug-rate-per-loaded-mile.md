# A rate per loaded mile counted as a flat amount

- **Found by** a model that retested [the meanings of files](bug-guessed-file-meanings.md).
- **Symptoms.** With two cost columns, 1800 and `$0.45/loaded mi` were stored as 1800.45 without a report. Two rates per loaded mile were rejected despite `distance_column`, as was an amount `/trailer` or `per move`; 0.3.0 read those.
- **Cause.** The pattern for `/load` matched the start of `/loaded`, and lacked the other two units.
- **Fix.** The pattern excludes `loaded`, and includes both units.
- **Open.** A unit that starts with a flat one, such as `/truck mile`, still counts as flat, as in 0.3.0. No fix was attempted; it must still accept `/truck load`.
- **Tests.** `tests/files/test_file_meanings.py`; the open case is in `tests/open_bugs/test_ambiguous_files.py`.
