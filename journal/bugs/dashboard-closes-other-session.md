# A late page change sent Close to another session

- **Found by** a model that tested the dashboard.
- **Symptom.** The answer to a slow announcement opened the new session under the pointer, and the dialogs named no session.
- **Cause.** The answer changed the route whatever was on screen.
- **Fix.** It does so only while its own form is shown, and otherwise adds a notice. Close, Cancel and Withdraw name the topic and period, and a late failure of theirs becomes a notice too.
- **Cost.** None.
- **Tests.** `tests/dashboard/test_late_answers.py`.
