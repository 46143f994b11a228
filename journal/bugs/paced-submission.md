# A member that alone paces its entry misses an early manual close (open)

- **Found by** a model that tried a lead of the [speed review](../speed-review-after-0.5.0.md), in the simulator. Release 0.5.0 counts these inputs.
- **Symptom.** One of 12 members pauses for 1.5 s during an entry, while a second session is admitted. Its submission to that session gets 409 from a manual close 3 or 6 s later, but not 12 s later.
  Commits of 0.6 s do the same with a close after 3 s. No acknowledged input is lost.
- **Cause.** The member takes its own slow entry for an [overload](../overload.md), and paces the next one until the session is 7 to 11 s old. The other holders have no backlog, so they freeze at the close.
- **Workaround.** With `grace_seconds` of 5, the input counts. A `closes_at` limits the pacing to half of the session's time.
- **Not tried.** Pacing only after two slow entries would ignore one pause, but not a slow disk, and needs a new overload curve. Holders could await reported pending requests without a grace period, but any member could then delay every close.
- **Test.** `tests/open_bugs/test_paced_submission.py` is expected to fail.
