# A proposal that no link can carry made engine jobs fail

- **Found by** a model that tested 0.5.0 (a lead among the cheaters' finds).
- **Symptom.** A coordinator sent a signed, invalid proposal of 20 MiB in fragments. Honest nodes logged "engine job failed" at each attempt to forward it, and the frame in the outbox would have cut short every resend.
- **Cause.** A received frame may have 30 MiB, but gossip forwards a message as one frame of at most 16 MiB. The size could also be in a justification that the receiver's lock outranks, which is not verified.
- **Fix.** A proposal whose value and justification exceed 15 MiB is rejected before it is stored or forwarded, and its coordinator is noted and skipped.
- **Rejected.** Forwarding only after validation. That can wait for sessions and histories, so it would add to every hop, and a member that lags would withhold the proposal from its subtree.
- **Remains.** A cheating coordinator can still have two invalid proposals of up to 15 MiB forwarded per view that it leads. A lower limit needs a bound on honest values, which list all admitted sessions.
- **Cost.** One comparison of sizes per proposal.
- **Test.** `tests/protocol/test_oversized_frames.py`.
