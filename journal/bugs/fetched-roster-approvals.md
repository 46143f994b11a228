# `fetch-earlier` did not verify the approvals of later rosters

- **Found by** a model that reviewed the batch protocol.
- **Symptom.** A neighbor could send a roster with the right ID and invalid approvals. The node stored and served it, and `verify` rejected the chain.
- **Cause.** The ID leaves out the approvals, and only the predecessor, which is fetched afterwards, can verify them.
- **Fix.** One pass pins the IDs downward. A second verifies each succession upward, and replaces a bad copy from the next neighbor, also one stored earlier. Only then is a roster stored.
- **Cost.** Two signature checks and one graph derivation per version and fetch. A fetch that fails on a roster keeps none.
- **Test.** `test_copy_of_a_roster_with_invalid_approvals_is_replaced` in `tests/alliance/test_earlier_rosters.py`.
