# A resubmission took the input of the last listed session, and not the last request

- **Found by** a model that read the resubmission. A test on 12 node processes confirmed it.
- **Symptom.** A period had three sessions, and the second was lost. One member had since submitted other costs to the first, and its replaced costs were submitted again. Another had withdrawn from the third before it submitted to the second, and got no input.
- **Cause.** No record had the order of requests, so the order of announcements stood in for it. Requests under another roster version were ignored.
- **Fix.** If a period has several sessions, each acknowledged request and each automatic input moves its session to the end of a stored list. That commits before the acknowledgement. The search covers all roster versions.
- **Rejected.** Recording a request when it is stored. A kill would leave a failed one as the latest.
- **Test.** `test_order_of_the_requests_decides_and_not_that_of_the_sessions` in `tests/node/test_resubmission.py`, which fails without the fix, and the unit tests below it.
- **Cost.** One index lookup per request, and one write if the period has another session. Requests from before the upgrade keep the order of their sessions.

**A replacement in a later roster version (YA1, YC1).** Two models that tested lost disks found that no node resubmitted if 6 of 12 disks were lost together, or the roster had changed meanwhile.
The search omitted the lost session, because a joint loss renews the roster. A replacement may now have the same or a later version.
`test_replacement_under_a_renewed_roster_gets_the_inputs_of_intact_members` fails without that. An input thus follows an amendment, as a standing one does, within the new policy.

**A replacement under a looser policy (YG1).** A model that reviewed that change lowered `contributor_threshold` from 5 to 3 while the session was open, on 12 node processes.
Every intact node submitted its input under the lower threshold, although no owner had a rule. The specification was equal, but the policy belongs to the roster.
A session is now no replacement if the lost one's policy is stricter in any setting. The owner gets `not_counted`, and submits again.
`test_replacement_under_a_lower_contributor_threshold_needs_a_request` fails without that.
