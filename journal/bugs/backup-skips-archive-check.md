# `node backup` succeeded with a damaged or missing archive

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** It exited with 0 although the copy lacked an archived value, or had no archive file and could not be restored.
- **Cause.** It checked only that an archive file opens, if there was one.
- **Fix.** It runs the node's verification and repair on its temporary copy, and reports the keys that those lose.
- **Cost.** The backup reads the archive once more, at a tenth of a core, and keeps all three temporary files until then. A backup of 310 MiB took 17 s instead of 5 s, and 622 MiB of space instead of 419; with a damaged file, 25 s and 817 MiB (one run each).
- **Tests.** `test_backup_reports_*` in `tests/node/test_damaged_backups.py`.
