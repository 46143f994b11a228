# A cheating coordinator had 30 MiB flooded in each of its views

- **Found by** a model that reviewed the limits of frames.
- **Symptom.** Every member forwarded an invalid proposal of up to 15 MiB, and then a second one as proof of the conflict.
- **Cause.** Proposals were forwarded before their validation, which saves its time on each hop.
- **Fix.** A value of over 1 MiB is forwarded only by members that have found it valid, or have its certificate. A second one in a view is not forwarded.
- **Test.** `tests/protocol/test_proposal_forwarding.py`. Without the fix, all 23 honest members forward the invalid ones.
- **Cost.** Each hop of such a large proposal waits for its validation. Two large proposals in one view can cost its timeout.
