# A restored light member exceeded its exposure budget

- **Found by** a model that tested the clients (YC2). Release 0.5.0 has it too.
- **How it showed.** With a budget of 4, a restored member's equal costs were counted 5 times, and 8 times if 4 sessions had run without it.
- **Cause.** An incomplete store fetched the outcomes of only the topic's newest `exposure_budget` sessions. Those include open and refused ones, and results without the member.
- **Fix.** It lists all of the topic's sessions, and fetches each result that was announced or finished within the budget's 365 days.
- **Cost.** The first submission to a topic after a restore fetches a year of its outcomes. They stay settled, so a repeat after a timeout continues. Each later command lists the whole topic, 200 sessions per request. Neither was timed.
- **Test.** `test_replaced_key_keeps_its_budget_after_many_sessions_without_it` in `tests/light/test_light_commands.py`, which failed before.
