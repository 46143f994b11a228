# A coordinator that had lost its disk was named as a cheater

- **Found by** a model that reviewed the engine.
- **Symptom.** It proposed a second value in its view, and `observations` named it for two proposals.
- **Cause.** A proposal waited for the local commit only, and not for the disk check.
- **Fix.** A leader whose disk is unchecked, or may lack an action in the slot, waits for its witnesses. After a loss they never confirm it, and the next view follows.
- **Cost.** One view timeout after such a loss. A checked disk waits no longer than before, so a loss before any witness has the view's record can still give two proposals. Safety never depended on this.
- **Tried, not adopted.** `lead_view` with `call_when_vote_witnessed` for every disk passes that remaining case. In the simulator, with 12 and 24 members and delays of up to 40 ms, a close took 1% longer (0.563 against 0.556 s, and 0.601 against 0.595 s), and an announcement with its inputs 4%.
  It shifts the timing of every slot. Of about 700 engine and fault tests, that hid the trigger of one open bug, `test_member_on_an_old_disk_does_not_finish_a_forgotten_slot`. The other seeded tests were not run, and could lose their triggers unnoticed.
- **Test.** `tests/faults/test_restored_coordinator.py`, which has that remaining case as an expected failure.
