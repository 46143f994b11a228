# `verify --result` rejected the workbook of a protected result of 0.2.0

- **Found by** a model that tested the operator's tools.
- **Symptom.** The unmodified export "differs from the certified result".
- **Cause.** Release 0.3.0 reworded one sentence of the sheet Protections, also for old results.
- **Fix.** Both wordings match for a result of format 2.
- **Cost.** None.
- **Tests.** `tests/upgrade/test_released_exports.py`, with exports that each release wrote.
