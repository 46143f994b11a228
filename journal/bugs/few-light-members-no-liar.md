# With up to 3 light members, a lane opened with 2 full members

- **Found by** a model that tested the nodes after 0.5.0.
- **Cause.** A quarter of 3 light members rounds down to no liar, so they counted like full members.
- **Fix.** A positive `light_liar_share` allows for at least one liar. Sessions of outcome format 5 keep their bound.
- **Cost.** In such a roster, a lane needs one more contributor once a light member is counted.
- **Test.** `test_lane_with_two_full_and_few_light_members_is_withheld`.
