# The dashboard confirmed a withdrawn or unsent file, or hid a rejection

- **Found by** a model that tested the dashboard.
- **Symptom.** A confirmation stood above "You have submitted nothing", or under another file's name. A rejection vanished with its page. "Still counts" stayed after a cancellation or an exclusion.
- **Cause.** An answer was shown without regard to what had changed since its request.
- **Fix.** A confirmation names its file, and becomes a warning if the stored submission was withdrawn or changed twice meanwhile. A superseded dry run is dropped. A rejection whose page is gone becomes a notice.
  "Still counts" derives from the session's status. A receipt does not identify the stored version, so another client's replacement within the same poll interval shows only in "Your submission".
- **Cost.** None.
- **Tests.** `tests/dashboard/test_late_answers.py`.
