# A joint restore repeated slots, or stopped the chain

- **Found by** models that tested 0.5.0: RE3, RE4, RE5, OP5 and TA1, and the known K12, K13 and K47.
- **Symptoms.** One session ID got two certified results, which differed by one member's costs. A result that only an intact node had stayed hidden. Or no session ran again, while `/health`, `doctor` and `alliance status` reported nothing.
- **Cause.** A restored member could only abstain up to a slot that it guessed. If the guess was low, a quorum reused slot and sequence numbers. If it was the head, too many abstained there, and nothing ended that.
  A chain that was behind the installed rosters also never decided them again.
- **Fix.** [The chain skips to an unused slot, and renews the roster](../slot-skips.md). A node is not ready meanwhile, nor while it cannot vote in a slot that has waited for 5 s.
- **Tests.** `tests/protocol/amendments/test_joint_restores.py`, `tests/faults/test_slot_skips.py` and `tests/model/engine/test_skip_model.py`.
- **Cost.** A roster version per joint restore, and [further limits](../slot-skips.md#costs-and-limits). Slot values have three new fields.
