# Retries and frequent corrections locked a member out of a session

**Found by** models that tested 0.5.0 (LI1, CO2, RE2, CL3, CL9).

**Symptom.** After 80 requests, failed or not, every further one got 413. The result then had no input of the member, or an old one.

**Cause.** Each attempt dealt a version, and holders and issuers charged it for the life of the session.

**Fix.** Holders delete the versions below a proven [floor](../version-floors.md). After 16 versions above it, an attempt is dealt only once its quorums have answered.

**Test.** `tests/protocol/entry/test_floors.py`, `tests/protocol/engine/test_repeated_requests.py`, `tests/model/engine/test_floors_and_repeats.py`.

**Cost.** Four new frames, and two more round trips in one of 16 corrections. `tests/open_bugs/test_failed_attempts.py` has the remaining case.
