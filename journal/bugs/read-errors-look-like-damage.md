# Sporadic read errors made an intact archive look damaged

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** With `EIO` on 2% of the reads, 20 of 20 runs reported damage and rebuilt a file, without losing a value. `node backup` warned of damage, or refused with "could not be restored".
- **Cause.** SQLite reports `EIO` as damage. The node compared a query of hundreds of reads with a plain read of a few large ones, and the backup compared nothing.
- **Fix.** The plain read has at least 4,096 requests. The backup judges a file by its byte-for-byte copy.
- **Cost.** A damaged file on a disk that also fails reads is rebuilt later. Errors rarer than one in several thousand reads can still cause a needless rebuild of a large file.
- **Test.** The tests of sporadic errors and of the intact backup in `tests/node/test_read_errors.py`.
