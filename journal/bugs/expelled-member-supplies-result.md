# An expelled member and two cheaters could give a session two answers

- **Found by** a model that checked the same pattern in the upgrade's denials. It was shown in the simulator only (WE6).
- **Symptom.** After a joint restore, a member that had confirmed the gap took a result from two cheaters and an honest neighbor. That neighbor was expelled, which completed the confirmation, and the others refused the session.
- **Cause.** Three neighbors include an honest one that never confirms, but the confirmation does not await an expelled one.
- **Fix.** The signed statement lists the expelled members, and an expelled neighbor is no source.
- **Test.** `test_expelled_member_and_two_cheaters_give_no_member_a_second_answer` in `tests/faults/test_forgotten_results.py`.
- **Cost.** An expulsion voids the confirmations, so a member that has signed and stopped is awaited again.
