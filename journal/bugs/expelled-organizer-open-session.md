# A returning node kept an expelled organizer's session open for good

- **Found by** a model that tested the nodes (WH1). An organizer announced while it was cut off, and was expelled. A node that had been off returned together with it. Its status stayed `open`, and all others answered 404.
- **Cause.** [An earlier fix](expelled-organizer-retired-chain.md) made a retired chain take such a session only from 3 neighbors. The returning node takes it before it knows of the expulsion, and only a slot ends it.
- **Fix.** A retired chain ignores it only while no remaining member has it.
- **Cost.** A cheating member can relay an expelled organizer's sessions again, which every node stores and a slot refuses. The others cannot tell it from the returning node. Closing both gaps needs a node to drop a session without an outcome, which was not attempted.
- **Tests.** `test_session_that_a_returning_member_takes_from_an_expelled_organizer_is_refused`. The cost is `tests/open_bugs/test_former_organizers.py`.
