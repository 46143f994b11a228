# A start from another working directory discarded a waiting rule's rows

- **Found by** a model that retested [the stored rows](stored-rows-of-a-waiting-rule.md).
- **Symptom.** A node with a relative `file` restarted with `-c ../node/peermean.toml`. Once the export had moved on, the session got an input without lanes. 0.3.0 submitted the rows.
- **Cause.** The rule's digest covered the file's path, including the `..` of the configuration's path.
- **Fix.** The digest covers the normalized path. It does not resolve symbolic links, because an export may be a link whose target changes. A start through another link therefore still counts as a changed rule.
- **Test.** `tests/node/test_standing_stored_rows.py`.
- **Cost.** None. No release stored such a digest.
- **Superseded:** a rule now [follows its file](../standing-files.md), which names the current tests.
