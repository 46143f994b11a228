# One flipped bit in a backup discarded all submissions

- **Found by** a model that tested the operator's tools.
- **Symptom.** With a damaged tar header, or a cut between two members, the node started empty and overwrote the backup.
- **Cause.** `tarfile` takes a bad or missing later header for the end of the file, and both archive files were optional.
- **Fix.** Unpacking continues after a bad header, and either of the first two headers identifies a backup. If the log needs an archive and none is found,
  the node exits with 8 and leaves the file as it is.
- **Elsewhere.** A second move to `corrupt/` overwrote the first. It now gets numbered names.
- **Cost.** Damage to a member's main header is still not repaired, although its content is intact; `tar` can extract the others.
- **Test.** `tests/node/test_damaged_backups.py`.
