# A withdrawn proposal applied after its proposer's restore

- **Found by** a model that tested the nodes (WH2). The proposal had 7 of 8 approvals when it was withdrawn. It returned with them under another ID, and one more applied it.
- **Cause.** A node [repeats its proposal for a quorum](board-allowance-blocks-quorum.md) if its stored verdict is an approval. The restored disk had that, although the neighbors had returned the withdrawal.
- **Fix.** A node that receives its own withdrawal stores it as its owner's verdict, and signs it for both IDs. So it also withdraws a variant that it has proposed before the withdrawal arrived.
- **Same mistake.** A withdrawal of the variant succeeded although a quorum had approved the other ID, which applies once the allowance is renewed. It is a conflict now.
- **Tests.** `test_restored_proposer_does_not_repeat_its_withdrawn_proposal`, `test_proposer_cannot_withdraw_the_variant_of_a_proposal_that_a_quorum_has_approved`.
- **Cost.** None is known; it was not measured.
