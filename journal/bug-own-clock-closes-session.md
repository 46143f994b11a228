# A wrong clock closed a session for good

- **Found by** a model that tested clock faults.
- **Symptom.** A node whose clock was briefly an hour fast rejected a withdrawal long after the correction, and its input was counted. Three fast clocks closed a small alliance's session early, and a fast coordinator ended the grace period early.
- **Cause.** A node proposed, dealt and started the grace period by its own clock alone, and an organizer signed the close. Three neighbors overruled a correct clock.
- **Fix.** The own clock alone only rejects inputs, while it is past `closes_at`. Anything irreversible also needs the clocks of 3 neighbors, or of all live ones. The organizer needs 2. Overruling the own clock takes a majority of the live neighbors.
- **What remains.** Four wrong clocks in one neighborhood, or three with the organizer's, still close a session early. The latter look the same as three correct clocks among slow ones, for which the session must close.
- **Cost.** A scheduled close takes one further commit and hop.
- **Test.** `tests/protocol/test_clock_skew.py` and `tests/protocol/test_grace_period_faults.py`.
