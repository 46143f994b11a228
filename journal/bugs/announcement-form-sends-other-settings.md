# The announcement form sent other settings than it showed

- **Found by** a model that tested the dashboard.
- **Symptom.** Cleared fields kept the copied values. A new lanes file dropped custom attributes. A JSON file, or announcing a period again, dropped the closing time.
- **Cause.** An empty field sent no parameter, so the node took the source's value. Loading a document reset every field.
- **Fix.** A cleared number sends the default that it shows. The attribute columns are prefilled, and typed values stay unless the document has the field. A future closing time is copied, and a past one is confirmed.
  An open session's page shows the penalty, the slope cap and the grace period.
- **Cost.** None.
- **Tests.** `tests/dashboard/test_announced_settings.py`.
