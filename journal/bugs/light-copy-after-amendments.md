# A restored light member went unnoticed once its gateways had changed

- **Found by** a model that tested the nodes (WA4). It reported uncounted costs as its contribution, and as committed.
- **Cause.** Its tokens stayed on the earlier gateways, and no token counted as no other copy.
- **Fix.** The store keeps the nodes that have its token. A request overwrites the token there too, and a check asks them too. If under 3 of them answer, the store counts as incomplete.
- **Related (WA8).** The status checked for an old copy only while the session was open, and then showed a withdrawn input as `committed`. It now checks until the result: `test_restored_member_reports_no_withdrawn_input_of_a_closed_session`.
- **Cost.** One more poll, from a change of gateways until the next request. A backup from before the member's first command knows no earlier gateways.
- **Test.** `tests/light/test_state_copies.py`. The finder's script passes on 28 node processes.
