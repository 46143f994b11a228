"""Settings that were added after release 0.2.0."""

import msgspec
import pytest

from peermean.alliance.drafts import create_first_draft
from peermean.errors import InvalidInputError
from peermean.membership.identity import Identity
from peermean.membership.policy import (
    NEW_ALLIANCE_LIMITS,
    Policy,
    SessionPolicy,
    create_alliance_policy,
    update_policy,
    update_session_policy,
    validate_settings,
)
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.policy import check_policy
from peermean.statistics.spec import SessionSpec

ORGANIZER_LIMITS = msgspec.structs.asdict(NEW_ALLIANCE_LIMITS)
RELEASED_POLICY = (
    b'{"degree":8,"contributor_threshold":5,"minimum_inputs":5,"organizers":["a"],"sessions":{'
    b'"allow_exact":false,"min_period_hours":144.0,"min_history_share":0.5,"min_range_share":0.5,'
    b'"max_split_step":1.0,"max_volume":100000,"max_bucket_count":16,"max_grid_size":16,'
    b'"max_linked_grid_size":0,"share_earlier_results":true}}'
)


def check_grace_period(policy, grace_seconds):
    spec = SessionSpec("van", "2027-01", [LaneSpec("A", 100, 900)], grace_seconds=grace_seconds)
    check_policy(spec, policy.session_policy, member_count=12)


def test_released_policy_keeps_the_encoding_that_its_roster_id_covers():
    policy = msgspec.json.decode(RELEASED_POLICY, type=Policy)
    assert msgspec.msgpack.encode(policy) == msgspec.msgpack.encode(msgspec.json.decode(RELEASED_POLICY))
    assert policy.session_policy.persistent_noise == 0.04


def test_new_policy_limits_the_grace_period():
    policy = msgspec.json.decode(msgspec.json.encode(Policy(sessions=SessionPolicy())), type=Policy)
    check_grace_period(policy, 120)
    with pytest.raises(InvalidInputError, match=r"grace_seconds is 121.* max_grace_seconds to 120"):
        check_grace_period(policy, 121)


@pytest.mark.parametrize("policy", [Policy(), msgspec.json.decode(RELEASED_POLICY, type=Policy)])
def test_local_and_released_policies_allow_the_longest_grace_period(policy):
    assert policy.session_policy.max_grace_seconds == 600
    check_grace_period(policy, 600)


@pytest.mark.parametrize(
    "assignment", ["persistent_noise=0.11", "max_grace_seconds=1", "max_grace_seconds=601"]
)
def test_setting_outside_its_range_is_rejected(assignment):
    with pytest.raises(InvalidInputError, match=assignment.replace("=", " is ")):
        validate_settings(update_session_policy(SessionPolicy(), [assignment]))


def test_only_a_new_alliance_of_protocol_7_has_the_organizer_limits():
    assert create_alliance_policy({}).list_settings().items() >= ORGANIZER_LIMITS.items()
    assert create_alliance_policy({"min_open_hours": "0"}).organizer_limits.min_open_hours == 0
    for policy in (
        create_alliance_policy({"protocol_version": 6}),
        Policy(sessions=SessionPolicy()),
        Policy(),
    ):
        assert not any(name.encode() in msgspec.json.encode(policy) for name in ORGANIZER_LIMITS)
        assert not any(policy.list_settings()[name] for name in ORGANIZER_LIMITS)


@pytest.mark.parametrize("name", ORGANIZER_LIMITS)
def test_alliance_adopts_an_organizer_limit_only_with_protocol_7(name):
    members = [Identity.generate(f"m{index}").describe_member(f"host:{index + 1}") for index in range(9)]
    policy = update_policy(Policy(organizers=("m0",)), {name: ORGANIZER_LIMITS[name]})
    with pytest.raises(InvalidInputError, match=f"{name} .*need a later protocol_version"):
        create_first_draft("freight", members, policy)
    draft = create_first_draft("freight", members, update_policy(policy, {"protocol_version": 7}))
    assert draft.policy.list_settings()[name] == ORGANIZER_LIMITS[name]
