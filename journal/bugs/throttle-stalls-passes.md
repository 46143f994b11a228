# The throttle stalled profit sessions

**Found by** a model that tested the limits on node processes (WB1). No release has it.

**Symptom.** After an outage of 15 s, 23 of 40 small profit sessions were `stalled` 80 s later, with all nodes idle.

**Cause.** Each pass is an announcement. The waiting ones renewed the throttle, which starts at one per 4 s, and nothing ordered them.

**Fix.** Later passes are not throttled. Each follows the end of another, so the throttle of the first passes bounds them.

**Cost.** An overloaded alliance still runs the passes that it has begun, as in 0.5.0.

**Tests.** `test_later_pass_is_not_throttled` fails without the fix. The tester's script now finishes all 40.
