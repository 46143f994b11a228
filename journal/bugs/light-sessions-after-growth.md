# A light member lost its earlier sessions when the alliance grew

- **Found by** a model that tested the nodes (WA6), without any fault. After 12 members were added to 12, 22 of 48 commands got 404, and inputs counted that their owners tried to withdraw.
- **Cause.** The member asked only the gateways of the newest version, and a node has no session from before it joined.
- **Fix.** Each gateway reports from which version on it is complete. Below the version that 5 cover, the member asks its gateways of the preceding version, and so on. It fetches a session's proofs from those that listed it.
- **Failed attempt.** Waiting for all 8 gateways helps only while 3 of them are old.
- **Cost.** One more poll, and one loaded roster, per generation of gateways. A session is out of reach once fewer than 3 gateways of its time are members.
- **Tests.** `test_gateways_of_earlier_versions_list_the_sessions_that_new_nodes_lack`, `test_light_members_withdraw_and_read_the_result_after_the_alliance_has_tripled`. The finder's script passes.
  The second test at first passed without the fix, since the random graph often leaves 3 old gateways. One of its members now has only new ones, and it fails without the fix.
