# After a restart, a replaced key's input stayed pending

- **Found by** a model that tested the nodes (WA5). The contribution answered 503 for good.
- **Cause.** Each start marks the inputs as unchecked until the disk check ends. A version that lists a replaced key has no witnesses, and so no check.
- **Fix.** Its inputs follow the check of the newest chain that has run on the disk, whose witnesses record each request to an older session.
- **Test.** `test_input_of_a_replaced_key_gets_the_verdict_of_the_disk_check`, with an intact and a restored disk.
- **Cost.** None is known; it was not measured.
