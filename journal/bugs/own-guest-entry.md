# A guest discarded the input that it had just contributed

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** the fault sweep: seed 4300575, `--members 40 --absent 0.25`.
- **Symptom.** Member 35 never restarted and was counted, but its finished session had `has_input: false`. The result was correct.
- **Cause.** Three holders of one parent were paused from before a correction until after the result, so the guest check never confirmed the correction. Four neighbors were paused too, so the member dealt as a guest. The check recognized only entries at the member's own vertex, took this one for an earlier process's, and discarded the stored input.
- **Fix.** A decided guest entry with the digest of a dealing that this process has created confirms the sessions of its slot.
- **Cost.** One digest per dealer in memory. No format changes.
- **Still open.** The digest ends with the slot's instance, so a restart between the dealing and the result still discards the input. By the code, so does skipping the slot without seeing its decision. A fix would store the digest and compare it with the outcome.
- **Test.** `tests/faults/test_own_guest_entry.py`. The restart is a strict xfail.
