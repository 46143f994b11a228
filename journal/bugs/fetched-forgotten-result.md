# `fetch-earlier` took a result that the others had refused

- **Found by** the author of [forgotten results](../forgotten-results.md), by reading. A model showed it on 9 node processes (WE4).
- **Symptom.** After a joint restore, one neighbor returned on a later disk. A member with a replaced key stored its result as `done`, while the others reported `refused`.
- **Cause.** The neighbors list only results, and the first valid one was stored.
- **Fix.** If at most 2 neighbors list a result, the others are asked for the session's outcome. A certified refusal makes it count as unavailable. Requiring 3 lists would withhold results from a member whose neighbors are mostly new.
- **Test.** `tests/alliance/test_forgotten_earlier_results.py`.
- **Cost.** One request per neighbor for each such result, which a slow neighbor can delay by 10 s.

## Without a neighbor that has the refusal

- **Fix.** The next chain's roster version has the decision that sealed the session's chain, with its gap. A result of a skipped slot that the gap does not list as recovered needs equal outcomes from 3 neighbors. The test's second case fails without that.
- **Cost.** Three downloads for such a result. A renewal can precede the confirmation, and a recovered result then needs 3 neighbors too.
- **Open.** The seal shows nothing if it precedes the restore, or if the next version is a file. The member then has the same rosters and replies whether its only source is honest or has kept a forgotten result. `tests/open_bugs/test_forgotten_results.py` has the case.
- **Failed attempt.** A first version also demanded 3 neighbors for every slot after the seal, and for every version that a file follows. It passed the tests of `fetch-earlier`, but missed a restore from before a result that precedes the seal.
  Only 3 neighbors for *every* result would close that. In an alliance that grows quickly, most new members never have 3 neighbors with a result, so they would get none.
