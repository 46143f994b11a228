# The dashboard offered what a token cannot use, and kept a finished withdrawal's button

- **Found by** a model that tested the dashboard of 0.5.0 (DA8, and the rest of DA1), and one that tested the first fixes (YC3).

| Symptom | Cause | Fix |
|---|---|---|
| "Withdraw" stayed after a reload, and "Your node does not answer" after the withdrawal's commit | Only the page's memory knew that `none` would confirm the request, and only after a 503 | That flag is in `localStorage`, from the click on |
| "Show bounds" was cut off at 1,280 px | A protected result has more columns than the exact one of the test | The table takes the history's column while it shows bounds |
| A viewer got "Only my lanes", empty cost columns, "Confidential, with your costs" and the announcement form | These views ignored the role | They follow it |
| The holder of a revoked token was told to copy the admin token | The text predates named tokens | It refers to the operator |
| After a lost disk, the list said "not submitted" and a rejection "You have no submission", although the input counted | Both read only `has_input` | All views also accept `committed` |
| "cancelled" found nothing | Such a session's status is `refused` | It is a label of the search |
| A committed input was called unconfirmed after a restart without a quorum | `pending` also means that the disk is unchecked | The text covers both cases, which the node cannot tell apart |

- **Cost.** The released test of the sign-in expects the new error text. If a node answers 503 and reports `none` at once, the button stays until a retry, as two released tests require.
- **Tests.** `tests/dashboard`: `test_viewer.py`, `test_input_state.py`, `test_display.py`, `test_readability.py` and `test_outcome_messages.py`. Each failed before.
