# `node backup` exited with 0 although its copy lacked a value

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** If both copies of a value failed their integrity check twice, the backup had only the key, and the command printed nothing. Read errors alone do not cause this: in 375 backups under injected `EIO`, each one failed or was whole.
- **Cause.** The copier marked the key as lost, and told nobody.
- **Fix.** The file is still written, because it may be the best copy. The command names the first such key and exits with 8.
- **Cost.** It keeps doing so until the value is replaced. A damaged archive file remains a warning, because the other file or the peers have its content.
- **Test.** `test_backup_command_fails_if_its_copy_lacks_a_value` in `tests/node/test_read_errors.py`.
