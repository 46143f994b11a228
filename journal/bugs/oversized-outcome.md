# An outcome above 16 MiB could never be fetched

**Found by** models that tested the core and the statistics.

**Symptom.** A member that missed a large session showed it as `running` forever.

**Cause.** An outcome was sent as one frame. So was an earlier result for a new member.

**Fix.** Outcomes travel in chunks, and earlier results in parts of 1 MiB.

**Cost.** A link loss restarts the current reply from its beginning.

**Tests.** `test_outcome_above_the_frame_limit_is_fetched_despite_a_link_loss`, `tests/node/test_earlier_result_parts.py`.
