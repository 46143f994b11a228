# The test of a resubmission under a renewed roster failed on some graphs

- **Found by** a test run under load, which failed at `roster_version > 1`.
- **Cause.** The test emptied the disks of members 6 to 11, but the graph derives from random keys. A member with only 2 lost neighbors gets conclusive answers, and signs no skip notice. With 2 such members, the 4 notices are no certificate. The session is then refused and replaced without a renewal, which is correct.
- **Wrong guess.** That load changed the order of the starts.
- **Fix.** The test selects 6 members that each have over F lost neighbors. Its assertions are unchanged.
- **Test.** On node processes, 3 of 3 runs with 2 bounded members failed at that assertion, and 6 of 6 with the selection passed.
- **Cost.** None.
