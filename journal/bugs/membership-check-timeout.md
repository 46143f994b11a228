# A timeout made a member with a replaced key look new

- **Found by** a model that read an [earlier fix](replaced-key-undoes-withdrawal.md).
- **Symptom.** If nobody sent the previous roster in the first attempt, standing rules ran until a later one, and could undo a withdrawal.
- **Cause.** The check ended after one attempt, and could not tell a timeout from a refusal.
- **Fix.** It ends once the previous roster has arrived, or three of its approvers have declined, as they do for a new member without `share_earlier_results`. Until then the node retries after 5 s.
- **Cost.** A new member's standing submissions wait for those answers.
- **Test.** `tests/node/test_earlier_versions.py`.
