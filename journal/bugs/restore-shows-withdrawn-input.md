# After a restore, a finished session showed a withdrawn input

- **Found by** a model that checked a record of requests.
- **Symptom.** `has_input` stayed true for a session from which the member had withdrawn. The result was right.
- **Cause.** The disk check discarded the input while the fetched outcome was being committed. The commit's callback then saved its older copy of the record.
- **Fix.** The callback reads the record again.
- **Cost.** One read per finished session.
- **Test.** `test_discarded_input_stays_discarded_if_the_outcome_commits_after_the_check` in `tests/faults/test_witness_counterexamples.py`.
