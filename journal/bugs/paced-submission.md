# A member that alone paces its entry misses an early manual close (open)

- **Found by** a model that tried a lead of the [speed review](../speed-review-after-0.5.0.md), in the simulator. Release 0.5.0 counts these inputs.
- **Symptom.** One of 12 members pauses for 1.5 s during an entry, while a second session is admitted. Its submission to that session gets 409 from a manual close 3 or 6 s later, but not 12 s later.
  Commits of 0.6 s do the same with a close after 3 s. No acknowledged input is lost.
- **Cause.** The member takes its own slow entry for an [overload](../overload.md), and paces the next one until the session is 7 to 11 s old. The other holders have no backlog, so they freeze at the close.
- **Workaround.** With `grace_seconds` of 5, the input counts. A `closes_at` limits the pacing to half of the session's time.
- **Fixed for one pause.** A member now paces only after two slow entries in a row. Two pauses, or a slow disk, still cause it.
  `benchmarks.overload --members 9 --entry-frame-ms 30 --seconds 90` on three seeds completed 0.31, 0.27 and 0.31 of 0.33 sessions a second before, and 0.32, 0.28 and 0.30 after. Of 0.8, it completed 0.38, 0.41 and 0.35 before, and 0.32, 0.43 and 0.38 after.
- **Cost.** At 0.8, 205 inputs missed their close in those runs instead of 120. At 0.33 it was 83 instead of 82. The runs on node processes precede this change.
- **Not tried.** Holders could await reported pending requests without a grace period, but any member could then delay every close.
- **Test.** `tests/open_bugs/test_paced_submission.py` passes with one pause, and is expected to fail with two.
