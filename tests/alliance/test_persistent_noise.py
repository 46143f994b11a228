"""Sessions with two values of `persistent_noise` would reveal a member's factor, so it cannot be amended."""

import pytest
from msgspec.structs import replace

from peermean.alliance.approvals import approve_draft
from peermean.alliance.drafts import RosterChanges, create_first_draft, create_next_draft
from peermean.errors import InvalidInputError
from peermean.membership.policy import SessionPolicy
from tests.alliance.test_roster_changes import DRAFT, FIRST, IDENTITIES, POLICY, REQUESTS, adopt_draft


@pytest.mark.parametrize("noise", [0.0, 0.039, 0.1])
def test_another_value_can_be_neither_drafted_nor_approved(noise):
    sessions = SessionPolicy(persistent_noise=noise)
    with pytest.raises(InvalidInputError, match=r"persistent_noise must stay 0\.04"):
        create_next_draft(FIRST, RosterChanges(policy={"sessions": sessions}))
    with pytest.raises(InvalidInputError, match=r"persistent_noise must stay 0\.04"):
        approve_draft(
            IDENTITIES["m00"], replace(DRAFT, policy=replace(DRAFT.policy, sessions=sessions)), FIRST
        )


def test_an_alliance_without_the_noise_can_introduce_it():
    policy = replace(POLICY, sessions=SessionPolicy(persistent_noise=0.0))
    first = adopt_draft(create_first_draft("carriers", REQUESTS[:12], policy), None)
    second = adopt_draft(create_next_draft(first, RosterChanges(policy={"sessions": SessionPolicy()})), first)
    assert second.policy.session_policy.persistent_noise == 0.04
