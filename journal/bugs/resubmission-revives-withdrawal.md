# A resubmission revived a withdrawn input

- **Found by** a model that reviewed [the resubmission](lost-session-voids-manual-inputs.md) (WJ1), on 16 node processes.
- **Symptom.** A node started with 3 neighbors absent, and its withdrawal was acknowledged. It was then restored from an earlier file copy. The session was lost, and its replacement counted the withdrawn input.
  That happened with the restore before and after the refusal, and not with the neighbors present.
- **Cause.** The neighbors get no record before the sixth has answered, so the copy passed its check. The register protects the first session, but the resubmission relied on the disk check alone.
- **Fix.** The refusal stores whether this process had committed or read its register, and found no later request. Only then is the input submitted again.
- **Test.** `test_file_copy_from_before_an_unwitnessed_withdrawal_submits_nothing` in `tests/node/test_resubmission.py`. Both cases fail without the fix.
- **Cost.** A node that is off from before the loss until the refusal submits nothing. Its owner gets `not_counted`.
- **Also fixed (WJ3).** [A postponed deadline](deadline-passes-before-refusal.md) made the replacement differ, so no node resubmitted. The comparison now omits `closes_at`. That was found by reading, and has a unit test.
