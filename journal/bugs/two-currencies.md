# Two currencies were accepted in one file

**Found by** a model that tested files.

**Symptom.** `CurrencyCode`, krona formats of three countries, and `Cost (USD)` beside `Cost (CAD)` passed.

**Cause.** Currency columns were found only by name, locales only for `$`, and headers not at all.

**Fix.** A column of currency codes counts under any name, as do the header's currency and the locale of a shared sign.

**Cost.** None.

**Tests.** `tests/files/test_cell_values.py`.
