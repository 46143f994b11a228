# A timeout of the disk check stopped the chain for good

- **Found by** a model that tested the core, and one that checked the clients' record.
- **Symptom.** One of 9 nodes lost its disk, and two started 135 s late. Six intact nodes abstained in the undecided slot and discarded their inputs. Neither a restart nor a cancellation helped.
- **Cause.** After 120 s the check took "no answer yet" for "lost", stored that, and ignored later answers.
- **Fix.** The check stays open while a slot that the member may have joined is unfinished, or an input is unchecked. Only then may a timeout end it, and even so the verdict stays open, across restarts, for late answers. Standing submissions wait for that verdict.
- **Rejected.** Acting in later slots while inputs are suspended: a session that closes meanwhile would end without them. Never ending the check: one lost disk and two departures would exclude a member until an amendment.
- **Found in review.** A late verdict on an earlier start discarded an input that a later start had confirmed, and late witnesses from a joint restore confirmed a backup. `tests/faults/test_witness_counterexamples.py` has both.
- **Cost.** A member with an unchecked input, one neighbor without its record and two absent ones misses all batches, as with three absent ones, until one returns or it submits again.
- **Open, and impossible.** Such a member also makes no standing submissions. Its five answers are the same for a disk that lacks a withdrawal which those three and two cheaters have witnessed, and a standing submission would undo that. `tests/faults/test_absence_limits.py` has the case.
- **Upgrade.** The abstention that 0.3.0 stored cannot be revoked, because that release overwrote the witnesses' records. One amendment starts a new chain; `tests/upgrade/check_stalled_upgrade.py` checks that with the release's command.
- **Test.** `tests/faults/test_late_witnesses.py`, and `test_staggered_starts.py`, of whose 12 seeds 11 fail on 0.3.0. Both cases on node processes now end.
