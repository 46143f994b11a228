# Curve points given as strings were sorted as text

- **Found by** a model that followed up testers' leads.
- **Symptom.** Rows of `csv.reader` passed to `Client.submit_curves` gave a minimizer of 400 instead of 1,000, without an error.
- **Cause.** The points were sorted before they were converted.
- **Fix.** They are converted first, at no cost.
- **Test.** `tests/statistics/test_flat_curves.py`.
