# A member that alone was slow missed a manual close

**Found by** a model that reviewed the pacing, which no release has.

**Symptom.** After two slow entries, such as on a slow disk, a member delayed its next submission by up to 11 s. The idle holders froze at a manual close, and it got 409.

**Cause.** The member took its own entries for the load of the alliance. Holders delay a close only if they are slow themselves.

**Fix.** It paces only if the median of the last five entries whose shares it holds took at least an eighth of its own queueing time, from share to registration.

**Cost.** None measured. `benchmarks.overload --seconds 90` completed 0.26, 0.23, 0.31 and 0.28 sessions a second before, and 0.27, 0.23, 0.31 and 0.28 after (0.55 and 1.6 offered, two seeds); 0.70 both times on slow uplinks. It did not run on 1,000 nodes.

**Tests.** `tests/faults/test_paced_submission.py`, which was an expected failure.
