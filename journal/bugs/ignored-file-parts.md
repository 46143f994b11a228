# Headings, captions, formats and other columns changed a cost without an error

**Found by** a model that tested 0.5.0 (F1 to F14, K37).

**Symptom.** A heading `Fuel Surcharge` halved a lane. A `Credit` column was dropped, a pivot table's sum counted as one load, and a rebill beside its original. Canadian dollars in a footer counted as USD, 28% as 28,
and a rate per pallet, a struck row and an expired rate as costs. Converted amounts, group sums and `="..."` cells were refused.

**Cause.** The reader ignored every part that it had no rule for.

**Fix.** Each part is [used, shown to be harmless, or named in an error](../whole-file-accounting.md).

**Test.** `tests/files/test_whole_file_accounting.py` and `test_ambiguous_files.py`.

**Cost.** Some files need one more `value_meaning`, and a large one takes up to half as long again.

**Open.** An unknown phrase in a free note, and a total repeated without any number, have the bytes of ordinary files: `tests/open_bugs/test_second_meanings.py`.
