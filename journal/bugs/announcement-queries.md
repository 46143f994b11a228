# An organizer read costs through `markets` and `miles`, and a typo counted as the range's end

**Found by** a model that tested 0.5.0 (FI1, FI2, FI3). K39 and K70 were known.

**Symptom.** One organizer found a cost to the dollar in 10 to 13 sessions from one unchanged file, or a lone carrier's 40 costs to 7% in one session. A file that had met other ranges had its typos limited instead of rejected.

**Cause.** The defense kept a digest of each file's first ranges. It covered neither the other fields that a reader uses nor a new file, and it hid the answer by limiting the cost.

**Fix.** [Approved terms](../approved-terms.md) replace those records. A value beyond a limit is always an error. The reader of matrices no longer uses the catalog's distances.

**Cost.** Members approve each table of markets, and a changed limit near their costs. The records of first ranges stay in old stores, unused.

**Tests.** `tests/files/test_approved_terms.py`, `tests/node/test_consent.py`, `tests/node/test_unchecked_columns.py`, `tests/light/test_light_terms.py`, and `test_markets_of_a_first_session_need_an_approval` in `tests/node/test_standing_rules.py`.
