# Three checks against misreads refused ordinary files

**Found by** a model that compared the reader with 0.5.0, which read these files.

| Refused | Cause | Now accepted |
|---|---|---|
| `Class`, `Kms` or `Axles` beside `Total Cost` | Any name that ends in `s` could count loads | Those three, and kilometers |
| The title `Week 12 loads` | It contains `12 loads` | A week's number that starts the title or one of its parts. `Cost per week 2 loads` is still an error |
| `Open`, `Evergreen` or `Q4 2027` under `Expires` | Only `2027-Q4` was a quarter, and every other text needed a meaning | A quarter before its year, which is compared with the period. Five words for "no end", only as a whole cell and in a column of ends |

**Tests.** `tests/files/test_stated_exceptions.py` and `test_totals_of_several_rows.py`. Eight cases fail without the fix.

**Open.** Another plural, such as `Doors`, and `Report for week 12 loads` still need an option (`tests/open_bugs/test_unread_remarks.py`). Only a list of words tells `Doors` from `Hauls`.
