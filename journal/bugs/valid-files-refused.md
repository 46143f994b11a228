# Files in documented forms were refused

**Found by** a model that tested files.

**Symptom.** Byte order marks, `Q1` or `2027` as a subheader, some times of day, a wide range's template, escaped line breaks, and unusual fonts,
fills or print titles rejected a file or filtered its rows.

**Cause.** Patterns were too narrow, and openpyxl validated parts that no value depends on.

**Fix.** The patterns cover these forms, cell text is unescaped, and only the number formats of a workbook's styles are read.

**Cost.** None.

**Tests.** `tests/files/test_cell_values.py`.
