# `verify --result` accepted exports that show other figures

- **Found by** a model that tested the clients.
- **Symptom.** A workbook with a repeated row or a number format showed 2999 for a certified 1800, and passed. So did JSON with a duplicate key.
- **Cause.** The check compared what one lenient parser read.
- **Fix.** `files/equivalence.py` requires the same ZIP entries with the same canonical XML as a fresh export, except the document properties, and no bytes outside them. JSON must have no duplicate key.
  Only a result of format 1 may lack `protections`. The released exports also matched under openpyxl 3.1.0, 3.1.2, and 3.1.5 with lxml.
- **Cost.** A workbook that another program has saved again no longer verifies. A list of harmless styles and elements could not be shown to be complete.
- **Tests.** `tests/files/test_export_verification.py`.
