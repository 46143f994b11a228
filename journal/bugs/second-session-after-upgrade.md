# The second open session of a small price topic was refused after the upgrade

- **Found by** a model that tested the operator's tools.
- **Symptom.** Two periods with 5 inputs among 22 members were open under 0.3.0. After the upgrade, the second was refused for lack of a sixth.
- **Cause.** Such a session [kept its minimum](early-close-of-new-topic.md) only without history, and a low turnout now leaves a history for its prices.
- **Fix.** It keeps its minimum unless the history has a band.
- **Cost.** That includes a session from before the upgrade whose topic has lost all its bands.
- **Test.** `test_only_bands_raise_the_minimum_of_a_session_from_before_the_upgrade` in `tests/protocol/test_input_rules.py`.
