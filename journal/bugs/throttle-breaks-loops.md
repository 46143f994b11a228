# The throttle made a program's loop of announcements fail

**Found by** the model that reviewed the work on overload. No release has it.

**Symptom.** Under overload `create_session` and `session create` failed at once with 503, which programs written for 0.5.0 do not expect.

**Cause.** The throttle refused, and only the benchmarks retried.

**Fix.** The node repeats the attempt for up to 60 s, which covers the one announcement per 30 s that always passes. So it helps every client. It stops at half of the time until `closes_at`, to leave the members the rest, and when the client has left.

**Cost.** A waiting request keeps its specification in memory. A session with a near close can be open for only half of its intended time.

**Tests.** `tests/node/test_throttled_announcements.py`. With a timeout of 0, as before, its first and last cases fail.
