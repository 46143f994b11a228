# An old disk that only the wide or substitute witnesses exposed showed no `state_loss`

- **Found by** a model that reviewed the wide witness groups.
- **Symptom.** The node abstained in the slots concerned, but its owner got no warning, and its standing submissions went on.
- **Cause.** The owner heard only the verdict of the neighbors. A process that they did not answer leaves its records only with another group.
- **Fix.** If the neighbors find no loss and another group proves the disk old, the owner gets `old-disk`. That group's other verdicts prove nothing, and stay unreported.
- **Cost.** The warning can follow the node's readiness, because inputs await only the neighbors.
- **Test.** `test_owner_learns_of_an_old_disk_that_only_the_wide_group_exposes`, with either verdict first.
- **Side effect (YG3).** The wide group now exposes the file copies of three tests on 16 nodes, so they failed or no longer reached their guards. They use 15 nodes, which have no such group.
