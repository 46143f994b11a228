# A running copy of a node can count a withdrawn input, and a clone can vote twice

- **Found by** a model that reviewed the [fencing](../fencing.md).
- **Symptom.** One process withdrew. An earlier one, cut off from six neighbors, dealt the input as a guest in a retry, even after a witness had shown it the later record.
- **Cause.** Such a guest needs no witnesses, and a replaced process kept running for up to 2 s until its node restarted it.
- **Fix.** A replaced process ignores all frames, so it completes no dealing.
- **Failed attempt.** Requiring witnesses of every guest also stops a process that no refusal reaches. But it failed six tests of absence: with a quarter of 64 members stopped, live ones were no longer counted.
- **Open.** A process that hears from no witness of the withdrawal sees what a lone process sees in such an outage. Its holders could refuse it, but only if every withdrawal waited for them to know the new epoch, which [most outages prevent](../stale-inputs.md). That was not built.
  A clone of a process's memory has its epoch. Two cheating witnesses can serve both, and three honest ones each. Either then sees what a lone process sees with three neighbors down, which must be able to vote. So a clone counts as a cheater.
- **Cost.** None.
- **Test.** `tests/open_bugs/test_copies.py` in commit `36aaf29`, whose control for the withdrawal fails without the fix. `tests/limits/test_copies.py` has the clone.
