# A roster file that lost to a proposal forked its node

- **Found by** a model that reviewed the amendments (K87). The node stayed not ready until its operator replaced the file.
- **Cause.** A node runs an installed file at once, because the old chain may have no quorum.
- **Fix.** The old chain's engine still follows its decisions. If they put another version in the file's place, and the file's chain has neither a session nor a slot, the node renames the file to `.rejected`, and restarts.
  It then fetches the decided version. A summary that ends before its chain does is deleted; the manual repair had left that one too.
- **Rejected.** Waiting 15 s before running a file only shortens the window, and delays every offline amendment.
- **Cost.** One restart. A file whose chain has run stays, so two drafts that each had a quorum still split the alliance.
- **Tests.** `tests/protocol/amendments/test_rejected_files.py`, `tests/alliance/test_rejected_files.py`.
