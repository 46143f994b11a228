# `fetch-earlier` took a result that the others had refused

- **Found by** the author of [forgotten results](../forgotten-results.md), by reading. A model showed it on 9 node processes (WE4).
- **Symptom.** After a joint restore, one neighbor returned on a later disk. A member with a replaced key stored its result as `done`, while the others reported `refused`.
- **Cause.** The neighbors list only results, and the first valid one was stored.
- **Fix.** If at most 2 neighbors list a result, the others are asked for the session's outcome. A certified refusal makes it count as unavailable. Requiring 3 lists would withhold results from a member whose neighbors are mostly new.
- **Test.** `tests/alliance/test_forgotten_earlier_results.py`.
- **Cost.** One request per neighbor for each such result, which a slow neighbor can delay by 10 s. A cheater still succeeds if no answering neighbor has the refusal, as among new members.
