# Reports about standing rules were false

**Found by** models that used 0.5.0 from its manual (U2, U9) and tested the clients.

| Symptom | Cause | Fix |
|---|---|---|
| No alert after a result that counted an input without lanes | `not_counted` needed an excluded member | It also follows such an input, and derives from the store, so it outlasts a restart |
| "Safe to switch off" before the file was read, or just after a new export | `pending_inputs` had only unconfirmed requests | It has each open session whose input is not known to match the file. The request checks the file's times |
| Waiting for a `{period}` file was logged as a failure | Only the alert knew of expected waits | The log uses the same test |
| One redacted text appeared ten times | Redaction made different items equal | Equal neighbors are counted |

**Left open: K75.** An organizer still learns whether a file has rows for a month in progress. To hide that, a rule must submit either always or never before the month's end.
Always was built, in one line: every member then has an input before its monthly export exists, so the turnout is complete and a close certifies an empty month. Never drops each month-to-date export from a session that closes with its month.

**Test.** `tests/node/test_standing_reports.py`, on node processes.

**Cost.** A node with a missing or rejected file says "keep the node running" until the close. `GET /v1/node` waits up to 2 s for a stalled mount.
