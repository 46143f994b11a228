# A member confirmed that a session had no result, although it had fetched that result

- **Found by** a model that reviewed the fix of `member-without-key-blocks-session.md`, on 10 node processes (YI2; 2 of 2 runs, and not without `fetch-earlier`).
- **Symptom.** A member replaced its key and ran `fetch-earlier`. The others then restored backups from before that result. All refused the session, and the member's node changed from `done` to `refused` and deleted the only copy of the result.
- **Cause.** That fix makes such a member start an engine for the earlier version, and sign. The engine did not know the fetched results, and the node drops a fetched copy once the engine has any outcome.
- **Fix.** The member signs no confirmation while it has a fetched result of an awaited session. Its engine takes that result under the rules for a single peer's offer, since `fetch-earlier` may have it from a cheater. If necessary it requests a new round, and then supplies the others. No safety rule changes, because a member may always withhold its signature.
- **Rejected by argument.** Adopting the copy at once: the previous key may have signed, and the member would be a third source beside two cheaters. Only keeping the copy: the nodes would give two answers.
- **Cost.** One more round of confirmations. By the code, a fetched result in an earlier release's format is not adopted, so the earlier sessions stay `delayed` until that node starts on an empty disk. The simulator shows that delay with a replaced format check (`tests/open_bugs/test_fetched_earlier_formats.py`).
- **Test.** `test_member_with_a_replaced_key_supplies_its_result_from_fetch_earlier`; both cases fail without the fix.
