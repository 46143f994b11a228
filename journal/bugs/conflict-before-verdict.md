# A node answered 409 before it knew the answer

- **Found by** three models that tested the core, the operator's tools and a record of requests.
- **Symptom.** For up to a second, a node gave a false conflict, which no client retries.

| False answer | Cause | Fix |
|---|---|---|
| A cancelled session "has begun to open its sums" | After a lost disk, the checkpoint shows only that a slot has consumed it | 503 until the outcome arrives |
| An open session "is closed" while its fork runs | Both have the consumed sequence number | The decision shows which one ran. Without it, 503 |
| A cancelled session locks its period | Every session of the slot with the lost disk counted as one that may have the input | A refused session does not |
| An open session of 0.1.0 must be announced again | The neighbors' reports were read only in the next maintenance round | They are read for each input |

- **Cost.** None.
- **Tests.** `tests/protocol/test_undecided_conflicts.py`, `tests/upgrade/test_version1_open_sessions.py`.
