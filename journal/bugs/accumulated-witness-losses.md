# An intact member discarded its inputs after three neighbors had lost their disks

- **Found by** a model that checked the clients' record against the documented limits.
- **Symptom.** Three neighbors lost their disks in turn while a member was stopped. At its start it discarded its acknowledged inputs.
- **Cause.** Only the member itself could give a witness its record again.
- **Fix.** The witness copies the signed record from the member's other witnesses, by the member's own rule for conclusive answers. A copy counts only if all witnesses answer, because an acknowledgement can precede the loss and the record's arrival at the others.
- **Failed attempts.** A model that reviewed the argument refuted it twice. A copy carried no epoch, so a member's next check could end in a lower epoch, and an older backup then passed; a copy now raises the witness's promise.
  A witness could acknowledge a record, lose its disk and copy the previous record before the others had the new one. A member now drops the acknowledgements of a lost link, and a copy never lets it deal or vote in a slot that has begun.
  A withdrawn input could still count with 2 cheaters, 3 lost disks, a restore, and a witness's restart that the member does not notice between two acknowledgements of one record.
- **Open, and impossible.** If three lose their disks at once, five answers remain. They are the same for a current disk as for an old one whose later record went to those three and two cheaters, so no rule can keep the input safely.
- **Cost.** Two new frames, which only a witness without a record sends.
- **Test.** `tests/faults/test_late_witnesses.py`; the open case is in `test_absence_limits.py`. The case on node processes now counts the member.
