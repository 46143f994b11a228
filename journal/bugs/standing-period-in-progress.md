# A standing submission had only the first rows of its period

- **Found by** a model that tested the clients, as a lead.
- **Symptom.** A scheduled week opens on Monday. With `date_column`, the first export that had a row of that week was submitted, and later rows never counted.
- **Cause.** A standing submission never replaces a cost, and did not wait for the period's rows.
- **Fix.** If `closes_at` is after the period's start, a file that predates the period's end waits until an hour before `closes_at`, or at most until a day after that end.
  The wait depends on no row. `closes_at` thus selects an export, as the time of the announcement already did.
- **Cost.** The member is not counted in a session that is closed early, or if its node is down for the last hour. `peermean node status` shows the wait.
  A session without `closes_at` can end at any time, so it still gets the first export.
- **Failed attempt.** Waiting for the period's end without `closes_at` too passed the open test. But an organizer that announced the current week and watched the turnout got no input.
  The node cannot know which export is the last before such a close. It must wait and risk the session, or replace its input, which a standing rule promises never to do.
- **Tests.** `tests/node/test_standing_periods.py`. The session without `closes_at` is in `tests/open_bugs/test_standing_exports.py`, and the early close in `test_early_close.py`, both in commit `36aaf29`.
- **Superseded:** a rule now [follows its file](../standing-files.md), which names the current tests.
