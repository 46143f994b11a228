# An entry that took over 20 s never completed

**Found by** models that tested 0.5.0 (LI4).

**Symptom.** With 50,000 lanes on 20 Mbit/s uplinks, none of 9 members was acknowledged in 8 calls.

**Cause.** The end of a call discarded its dealing, and the retry began again behind the old shares.

**Fix.** The dealing of a single session continues for 10 s without storing its certificate. An equal request resumes it.

**Test.** `tests/protocol/engine/test_repeated_requests.py`.

**Cost.** An abandoned dealing uploads for up to 10 s more. Batches of several sessions and light members still begin again.
