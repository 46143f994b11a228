# Two outbound-only members became neighbors

- **Found by** a model that tested the operator's tools.
- **Symptom.** With 16 members, degree 12 and 4 outbound-only members, 30% of the rosters had a link that can never connect.
- **Cause.** The generator drops that constraint when it is stuck.
- **Fix.** A draft with several outbound-only members sets `separates_outbound_only`, and its graph is drawn again until they are separated. Older drafts keep their graphs.
- **Rejected.** Accepting either graph for one draft would let its assembler create two rosters of one version.
- **Cost.** Such an amendment can move every link. Release 0.3.0 cannot read these drafts.
- **Test.** `tests/alliance/test_dense_graphs.py`.
