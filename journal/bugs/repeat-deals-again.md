# A repeat dealt an input again although its entry was certified

- **Found by** a model that tested slow disks (WB3), and by `tests/faults/test_slow_uplink_burst.py`, whose seeds failed in turn whenever a frame's size changed.
- **Symptom.** With an `fsync` of 3.5 s, every retry answered 503, although each attempt committed just after its call. On slow uplinks, a batch that registered as its calls ended was dealt a second and a third time.
- **Cause.** A repeat continued only the first phase, because [old acknowledgements](../version-floors.md) can hide another copy's later request. It needs new acknowledgements, but no new version.
- **Fix.** A manual repeat of the process's latest certified input or withdrawal sends the same `Register` with a random nonce, and counts only replies that return it. A holder with a higher promise shows that, and the call then deals above it. `repeat_model` checks the rule.
- **Second fix.** A model that tested this (WI1) found that each repeat reset the acknowledgements of its whole batch, so staggered retries starved each other. Each session now counts the nonces from its own repeat on (`tests/protocol/register/test_repeated_entries.py`).
  On 9 node processes, with 40 sessions and an `fsync` of 3.5 s, this gained nothing measurable. The last acknowledgement came 120 s and over 130 s after the outage without it, 122 s twice with it, and 58 s for simultaneous retries. Repeats of committed entries still time out there. The likely cause, which was not traced, is that their frames wait behind the writes of the other retries.
- **Tests.** `test_repeat_registers_the_same_entry_and_counts_only_new_acknowledgements` in `tests/protocol/engine/test_repeated_requests.py`. On node processes, the third call was acknowledged.
- **Cost.** One more byte in `Register` and its reply, and one entry per open session in memory. A repeat after a restart, and so each command of a light member, still deals again.
- **Fixed by the [request queue](../request-queue.md).** The simulator showed WI1 too. With 12 sessions and commits of 5 s, staggered retries end 107 s after the outage, and simultaneous ones 55 s. With 8 sessions, 3 of 4 other seeds gave 105 s and one 63 s. `tests/faults/test_slow_requests.py` has it.
