# A result was refused after its sequence number had been reused

- **Found by** a model that retested [late-announcement-refused](late-announcement-refused.md) (VF2).
- **Symptom.** After a joint restore, 8 nodes refused sessions that the late intact node reported as `done`.
- **Cause.** The organizer's disk was a file copy, so it announced before it had the skip certificate, and reused the forgotten sequence numbers. The signed counts were then equal.
  After that was fixed, the latest forgotten session was still refused. Its skipped decision had consumed it, but the refusal of its fork put its sequence number into the checkpoint, and that test came first.
- **Fix.** The confirmation also covers the forked sessions. A skipped decision consumes a session whatever the checkpoint says. `tests/model/engine/fork_model.py` holds in 3,820 states, and refuses the result without either rule.
- **Test.** `test_result_is_not_refused_if_its_sequence_number_was_reused` in `tests/protocol/amendments/test_joint_restores.py`. The reported case passes on node processes.
- **Cost.** Members that disagree on a cheating organizer's forks confirm no gap. That held before for its unfinished ones.
