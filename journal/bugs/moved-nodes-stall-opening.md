# Moving nodes one at a time stalled a session for good

- **Found by** three models that tested 0.5.0 (OP1, CO1, RE1).
- **Symptom.** Each node was moved with a current `node backup` while another member submitted. Every input was `committed`, but the closed session stayed `delayed`, could not be cancelled, and locked its period. Compacting a store did the same, and so did lost disks on nodes that were off at the admission.
- **Cause.** Those holders had lost their prekeys, and could not derive the shares that were dealt during their absence. They still reported, and nothing replaced a share.
- **Fix.** [The other holders supply it](../lost-shares.md). Compaction keeps the prekeys. A holder with a lost disk abstains at the close of the sessions that preceded its return, so one without enough shares is refused.
- **Cost.** Such an opening takes at least 5 s longer, and megabytes per recovered share. Three further kinds of fetch.
- **Tests.** `tests/faults/test_lost_shares.py`, `tests/crypto/sharing/test_blinding.py`, `tests/node/test_interrupted_backups.py`, `tests/model/engine/lost_share_model.py`.
