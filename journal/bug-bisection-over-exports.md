# An organizer bisected a cost over fresh exports

**Found by** a model that reviewed an organizer's choices.

**Symptom.** If the member exported a new file for each session, an organizer that varied `max` and watched the turnout read 1,240.08 exactly.

**Cause.** A file was checked only against its first limits, but was recognized by its bytes.

**Fix.** The node also records each lane's first limits for every bucket of 10% of a cost, an exact session's volume, and a curve's steepest slope. Under other limits, a value in a known bucket is limited and reported. A typo is in a new bucket, and is rejected. A rejected file is read again without limits, so that its values are recorded too.

Keeping one first range per lane was rejected by reasoning: after any change of a range, no typo would be an error again.

**Cost.** A rejected file is read up to four times. The record takes about 30 bytes per lane and bucket, and starts empty after the upgrade or a lost disk. Each new bucket can still tell the organizer one bit.

**Tests.** `tests/node/test_checked_values.py` and the range search in `tests/node/test_consent.py`, whose positive control was this bug and now renames the lane.
