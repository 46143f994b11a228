# Rows on further sheets, above the header and between stray quotes vanished

**Found by** a model that tested files.

**Symptom.** One of three lanes was stored, and the report showed nothing. With stray quotes, a lane got another lane's cost.

**Cause.** A further sheet was searched only in 200 rows, in the first sheet's layout, and was assumed harmless unless it had a cost word. Rows above
the header and multi-line fields were never examined.

**Fix.** A lane is searched in any cells of a row, with the sheet's header and title. With an amount it is an error, unless the columns name another
quantity, or the row is a pivot of the lanes that were read or has their sum or mean. Skipped sheets are reported. A quoted field whose lines look
like rows is an error.

A second sheet that lists each lane once, at exactly the first sheet's mean, has the same cells as a summary. It is reported as one. Hidden sheets
stay unread.

**Cost.** Further sheets are read to their end. A workbook with a calculation sheet may need `sheet`.

**Tests.** `tests/files/test_unread_rows.py`.
