# An unconfirmed withdrawal could not be retried in the dashboard

- **Found by** a model that tested the dashboard.
- **Symptom.** The error said "retry", but the button was gone. Also: the history rounded 1517.36499 to 1,517.37, "Alpha" was no duplicate of "alpha", another organizer's session had Close and Cancel, and a search for "=" or "ガザ" matched too much.
- **Cause.** The button followed the local submission, which is deleted before the neighbors confirm. The history rounded a rounded figure. The page knew neither normalized names nor the organizer. The search dropped all symbols and marks.
- **Fix.** The button stays until a withdrawal succeeds, in every tab of that browser; the first fix used session storage, which a new tab lacks. At a tie, the history reads the result. The session list has `normalize`, and a status has `organizer`. The search drops only accents, and matches a query of symbols literally.
- **Cost.** The history reads a result at a tie.
- **Tests.** `test_late_answers.py`, `test_history.py` and `test_announced_settings.py` in `tests/dashboard`.
