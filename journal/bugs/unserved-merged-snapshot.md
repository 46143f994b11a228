# One cheater kept a closed session delayed

- **Found by** a model that ran cheating engines against 0.5.0 (CH1).
- **Symptom.** A member registered a different withdrawal with each holder, with version numbers that are equal modulo 15. No snapshot of that shard was ever certified.
- **Cause.** The merged table equalled no reported one, and its tags gave the signers no hint. The proposer served only the reported tables, so nobody could fetch it.
- **Fix.** The merge is a method of the proposer's resolver, which keeps and serves the result. The fix does not depend on who wrote the rows, so it covers light members, who can register such withdrawals too (by reading).
- **Test.** `tests/protocol/closing/test_merged_snapshots.py`. Both reported cases pass on node processes.
- **Cost.** One more table per offered session, if it equals no report.
