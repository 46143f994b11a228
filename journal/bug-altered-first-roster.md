# A changed digit in a later member's first roster file isolates its node

- **Found by** a model that tested the store's copies of rosters. Release 0.3.0 has it too.
- **Symptom.** The node takes the altered file as another roster, which no peer runs, and rejects its successors. Putting the intact file back and restarting repairs it.
- **Cause.** The first file is the trust anchor. Above version 1, only its predecessor can verify its approvals.
- **Open.** No fix was built. Preferring the store's copy would keep a first file that was wrong or damaged at its installation for good, because that copy is just as unverified. Verifying it needs the predecessor, which the policy can withhold.
- **Test.** `tests/open_bugs/test_first_roster_file.py`.
