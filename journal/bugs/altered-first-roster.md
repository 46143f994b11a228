# A changed digit in a later member's first roster file isolates its node

- **Found by** a model that tested the store's copies of rosters. Release 0.3.0 has it too.
- **Symptom.** The node takes the altered file as another roster, which no peer runs, and rejects its successors. Putting the intact file back and restarting repairs it.
- **Cause.** The first file is the trust anchor. Above version 1, only its predecessor can verify its approvals.
- **Fix.** At the start, the store's copy replaces the first file if it has the same seed signature and another draft, and that signature verifies for the copy under the keys that it lists. The node reports the file as rejected.
- **Rejected.** Always preferring the copy would keep a file that was damaged at its installation for good.
- **Cost.** A node whose first version is above 1 decodes each copy once more per start.
- **Second fix.** If the version expelled a seed signer or changed its key, neither the file nor the copy verifies, so a damaged file beside an intact copy looked like a repaired file beside a damaged copy. A damaged seed signature found no copy.
  A copy with the file's draft or signature now also prevails if the store has a complete disk check under its ID. No witness answers for an altered roster.
- **Open.** A file that is altered before the first start has no copy, and one that is altered before the first check has only the first fix. That needs a checksum in the file's format, which is released.
- **Tests.** `tests/alliance/test_damaged_rosters.py`; `tests/open_bugs/test_first_roster_file.py` has the changed key before the first check.
