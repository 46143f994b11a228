# A change between light and full lost the member's private state

- **Found by** two models that tested light members (YC6, YC7, YF1, YF2).
- **Noise factor (YF2).** The other tier needs `init` in a new directory, whose seed gave a second persistent factor. And `roster install` with the node's key in the light directory's `member.key.next` overwrote the light key, which that member's open sessions need.
- **Cause.** `roster install` adopted a pending key without the current ones, which only a rotation's pending key contains. The light commands kept them.
- **Fix.** It keeps them too. So a member can put its old key file into the new directory, with the new one as the pending key, and keep its factor.
- **Cost.** That is a manual step. Without it the member has a second factor, as after a lost key file.
- **Tests.** The last two in `tests/alliance/test_promoted_members.py`.

## Open

`tests/open_bugs/test_tier_changes.py` has each case. No fix was built.

| Fault | What a fix needs |
|---|---|
| The exposure budget starts at 0 in the other tier (YC6) | A node charges results by topic, but summaries have only a digest of topic and period, and `fetch-earlier` needs `share_earlier_results` for the light versions. Gateways would have to serve the versions that list a member as full |
| A member that became light is acknowledged for a period that has counted it, and is then excluded (YC7) | The same change to gateways |
| After the node has taken an input for a period, the light directory takes one too. Both are acknowledged, and the session that closes later excludes the member (YF1) | The node's question to the holders would have to bar later light inputs |
| A light member that was expelled and added again sees `committed` for an input that is excluded (YC7) | It would have to load each roster version since the session's, which takes seconds each at 10,000 members |

**No double count.** On 18 node processes, the node and then the light directory submitted for one period, in both modes, with and without `allow_repeat`, and the sessions closed in either order or together.
Only `allow_repeat` in exact sessions counted the member twice, as documented. With 4 of the 9 earlier members suspended, the holders gave no write quorum, and the 409 remained. With 1 suspended and 2 paused, the later session also counted it alone.
