# Reads restarted the node in a loop, and prevented the archive's repair

- **Found by** a model that tested storage.
- **Symptom.** With a damaged `archive.db`, 40 reads caused 40 restarts, and the file stayed damaged.
- **Cause.** Each read restarted the node for one key, and each restart reset the delay before the repair.
- **Fix.** A read answers 503 and requests a repair, which runs within 5 s even while sessions run. It finds all lost keys, so one restart follows.
- **Cost.** None.
- **Test.** `test_reads_of_a_damaged_archive_do_not_stop_the_store_and_one_repair_lists_all_losses` in `tests/node/test_read_errors.py`.
