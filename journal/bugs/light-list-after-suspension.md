# A suspension hid a light member's earlier sessions

- **Found by** a model that tested light members (YC7).
- **Symptom.** `session list --limit 3` was empty and had no cursor after 3 sessions of a suspension, although the member had an input in an open session. After its reinstatement it showed only the later ones.
- **Cause.** A gateway took the newest sessions first, and then dropped those of versions that do not list the member.
- **Fix.** The roster versions are part of the selection.
- **Cost.** For a member with fewer sessions than the limit, a gateway scans the whole session table, within its share of time for light queries. This was not measured.
- **Test.** `test_sessions_of_a_suspension_hide_no_earlier_one_from_the_list` in `tests/light/test_light_commands.py`.
