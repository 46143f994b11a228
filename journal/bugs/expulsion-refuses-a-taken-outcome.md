# An expulsion could refuse an interrupted session whose outcome a remaining member had

- **Found by** a model that reviewed [the fix for departed members](departed-member-blocks-interrupted-session.md) and model-checked it (WG2). It needs cheaters, so it was shown only in the simulator.
- **Symptom.** A member denied having the outcome, and then took it from two cheating neighbors and a third that had never denied. That neighbor was expelled. The earlier denials were now complete, so the others refused the session.
- **Cause.** The rule relied on the first honest holder of the outcome never denying. An expulsion removes the need for that holder's denial. An expelled neighbor also still counted among the three.
- **Fix.** A denial covers the expelled members, so each expulsion needs new ones. An expelled neighbor is no source.
- **Cost.** One more poll after an expulsion. If the member has taken the outcome, the other deniers stay `delayed`, as after any outcome that cheaters show late.
- **Test.** `test_expulsion_refuses_no_session_whose_outcome_a_denier_has_taken` in `tests/upgrade/test_expelled_deniers.py`. Both cases end with two answers without the fix. `tests/model/engine/denial_model.py` holds in 31,151 states, and needs each of its seven rules.
