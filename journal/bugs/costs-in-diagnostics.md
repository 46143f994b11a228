# `doctor` and `node status` printed costs

- **Symptom.** Their output, which members send to others for help, quoted limited costs and rejected cells of a standing file.
- **Cause.** The reader's errors and the stored notices became warnings verbatim.
- **Fix.** Such text is marked where it enters a message. A warning omits its quoted cells, which also hold lanes and customers, and all numbers but row numbers, unless `own_costs` is requested, as the dashboard does.
  Notices of 0.4.0 are covered, because this happens on output. Logs, metrics, health and webhooks carry no such text.
- **Rejected.** A second, public wording of each error: one forgotten message would leak. A generic warning would not name the row or the option.
- **Test.** `tests/node/test_disclosures.py`.
