# A kill at the end of an archive repair lost the list of lost outcomes

- **Found by** a model that tested storage.
- **Symptom.** After the next start nothing was fetched, and each first read of such an outcome restarted the node.
- **Cause.** The rebuilt file was installed while its lost keys were only in memory. A rebuild during a commit dropped them too.
- **Fix.** A verification lists the records without a value. The file `archive.unverified` precedes the installation, and forces one at each start until the log has all losses.
- **Cost.** One more verification after such a rebuild.
- **Test.** `test_losses_of_a_rebuild_are_found_again_after_a_crash` in `tests/node/test_read_errors.py`.
