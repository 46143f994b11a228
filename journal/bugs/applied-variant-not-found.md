# A proposal was reported as void although its change had applied

- **Found by** a model that tested the nodes (WH3). After a quorum had passed a proposal beyond the board's allowance, a further approval exited with 4, and waiting for the proposal failed.
- **Cause.** The version names only [the variant's ID](board-allowance-blocks-quorum.md), and the first ID was deleted as void.
- **Fix.** A node that deletes a proposal stores the ID of its applied variant, and answers with that one's state.
- **Cost.** About 120 bytes for each such version. A node that never had the proposal still answers 404.
- **Test.** `test_proposal_counts_as_applied_once_its_variant_is`.
