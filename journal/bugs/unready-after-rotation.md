# A node seemed unready for 120 s after a key rotation

- **Found by** one run of `tests/alliance/test_superseded_versions.py::test_replaced_key_stays_refused_after_its_member_is_removed`, at a load of about 50 on 32 cores (CI1). Release 0.5.0 does not have it.
- **Symptom.** Ten nodes installed a rotation, and one did not report `ready` within 120 s. All ten stores showed finished disk checks, and nothing was logged.
- **Cause.** The rotating member restarts inside its process. The API [takes each socket from the event loop and hands it back](../request-order.md), which takes several iterations.
  A connection that was accepted in the last one before the stop reached its handler after the cleanup had listed the open ones. The *stopped* node then answered on it for as long as the client kept it alive.
  The failed run fits that: its wait began within 20 ms of the restart. It did not name the node, so this is inferred.
- **Wrong guesses.** The inventories, `is_stale` and `describe_stall`. 472 rotations under load did not show it, because their clients were connected before the restart.
- **Fix.** The listener closes a connection that arrives after its stop.
- **Test.** `tests/node/test_listener.py` connects in each of the last 8 iterations. Without the fix, the stopped API answers in one of them.
- **Cost.** None. The client connects again.
