# The Python client ignored a cleared option

**Found by** a model that tested 0.5.0 (TB12).

**Symptom.** With `ReadOptions(filter_column=None)` or `()`, the saved filter applied, and 1,500 was committed instead of 2,000.

**Cause.** None was the default, which msgspec omits, and an empty tuple gave no query parameter.

**Fix.** The 13 saved options that have no default value get an empty sentinel, so None is explicit. It is sent as an empty parameter, which clears the option in every interface. Options that depend on it are cleared too.
Origin and destination columns are left out: a request that names one uses no saved option, which would surprise a program that passes None.

**Cost.** Those attributes read as an empty string instead of None when unset, and a program that passes None now clears the saved value.

**Test.** `tests/node/test_cleared_options.py`.
