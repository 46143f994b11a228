# `doctor` crashed on a full disk

- **Found by** a model that tested the operator's tools.
- **Symptom.** It printed a traceback and no finding.
- **Cause.** Loading the TLS key for the probes writes a temporary file, and nothing caught the error.
- **Fix.** It reports `disk-error` for the probes, beside its other findings.
- **Cost.** None. Such a host still cannot probe its peers.
- **Test.** `test_doctor_reports_that_it_cannot_write_a_temporary_file` in `tests/alliance/test_member_commands.py`.
