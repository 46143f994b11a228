# A period stayed locked after its organizer and two more holders were expelled

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that tested the core, on 16 node processes.
- **Symptom.** An amendment expels the organizer of an open session, and 2 more neighbors of one of the member's parents. The member then restarts on its intact disk.
  Its withdrawal answered 503 for good, and the session that replaced the first one answered 409. Release 0.3.0 freed the period.
- **Cause.** A period [stays locked](unconfirmed-withdrawal-frees-period.md) until the guest check passes. That needs all but 2 holders at each parent, or a further slot, which nobody can start.
- **Fix.** A node that installs the organizer's removal, and has passed the check, stores a *waiver*: it never deals that input as a guest. Once its neighbors have witnessed that, every earlier disk is exposed as old, and discards its input.
  So a later process with a current disk needs no holder.
- **Repair.** A model that attacked the fix ran an older disk once, with only 2 witnesses, and had it deal a new input as a guest. The waiver's disk then returned and acknowledged a withdrawal of that counted input.
  A replaced disk now deals as a guest only once 5 neighbors have recorded its start, which exposes the other disk.
  That model also stalled a batch, which lacked a quorum of entries because members with a waiver dealt none. A guest entry now omits only the waived input.
- **Cost.** A member with a replaced disk is excluded if 4 neighbors stop during its disk check. A member with such an input and 4 neighbors down is excluded from the removed organizer's session, with the reason `no input`. An observation names the cause. That also holds after the organizer is reinstated, and 0.3.0 counted the member (`tests/open_bugs/test_reported_states.py`).
- **Open.** The period stays locked after a restore, or if the holders had left before the process that installs the amendment started. That disk is the same as one that lacks a guest entry which the 3 holders and 2 cheaters have signed.
- **Tests.** `tests/faults/test_guest_waivers.py`, and the expelled holders in `tests/alliance/test_sessions_without_quorum.py`. Open: `tests/open_bugs/test_removed_holders.py`.

| Option that was not built | Problem |
|---|---|
| Ignore removed holders | They may still finish their sessions, so the member could be counted twice |
| Undo the lock | Its three double counts return |
| Accept the waiver of a restored disk | Another restored disk may lack both the waiver and the amendment, and have dealt a new input |
| Have the remaining members promise to vote for no such entry | It needs a new stored and witnessed vote rule |
