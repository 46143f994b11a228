# A node stayed unready for 120 s after a key rotation

- **Status.** Open (CI1). The cause is unknown, and no test reproduces it.
- **Found by** one run of `tests/alliance/test_superseded_versions.py::test_replaced_key_stays_refused_after_its_member_is_removed`, at a load of about 50 on 32 cores.
- **Symptom.** Ten nodes installed a rotation with a session open. One of them did not report `ready` in version 2 within 120 s. The failure did not name it.
- **Evidence.** All ten started version 2 within 0.6 s. The rotating member restarted with its new key last, and had its eight links at the shutdown.
  Every store has its own witness record of version 2, and the rotating member's records are at its neighbors, so the disk checks had ended. Nothing was logged during the wait.
- **Remaining suspects.** The other conditions of `Node.get_health`: `is_caught_up`, which needs five inventories, `is_stale` and `describe_stall`. Inventories repeat every 60 s, but not to a neighbor that counts as down.
- **Tried.** 472 rotations with the rotating member installing 0 to 0.7 s last, 40 or 64 clusters at once. 470 were ready within 15 s.
  In the other two the overloaded node had restarted under 3 s before that timeout, so they do not show this fault.
- **Next.** `wait_for_version` now adds the node's name and state to its failure. Whether 0.5.0 has the fault is unknown.
