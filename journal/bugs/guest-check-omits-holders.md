# The guest check omitted holders after an amendment added an address

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that retested the parents of outbound-only members, by reading.
- **Symptom.** In the simulator, an outbound-only member with a later address was counted as a guest with receipts from only 3 of the holders that the check queries.
  The check tolerates 2 silent holders. So after a restore, one cheater could have had a withdrawal of the counted input acknowledged, and its period freed. That last step was not run.
- **Cause.** The check takes the addresses of the session's roster version, and the transport those of the newest.
- **Fix.** The guest and the check share `get_linked_holders`. No other holder is queried or gets the entry request, so 3 honest signers are among those checked.
  Checking all holders instead would block the withdrawals of a member that cannot reach them.
- **Cost.** In sessions of the earlier version, the new address gives a guest no further holders. An entry that 0.3.0 has made can still have such signers.
- **Test.** `test_guest_with_a_later_address_uses_only_holders_of_the_guest_check` in `tests/protocol/test_outbound_only_guests.py`.
