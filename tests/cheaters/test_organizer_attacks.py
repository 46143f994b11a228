"""An organizer with no colluder cannot query a member through a session's specification."""

import json

import msgspec
import pytest

from peermean.errors import ConflictError, InvalidInputError
from peermean.files.costs.submissions import read_submission
from peermean.membership.policy import Policy, SessionPolicy
from peermean.membership.roster import create_local_roster
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.sessions.announcement import sign_announcement, verify_announcement
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.statistics.vector.channels import compute_capacity
from peermean.testing import organizer_attacks as attacks
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNT = 10
VICTIM = 5
LANES = ["CHI-ATL", "DAL-MEM", "LAX-PHX"]
DOCUMENT = {
    "topic": "van",
    "period": "2027-01",
    "mode": "exact",
    "lanes": [{"lane": name, "min": 400, "max": 6000} for name in LANES],
}
PROTECTED = DOCUMENT | {"mode": "protected"}
COSTS = b"lane,cost\nCHI-ATL,1240.08\nDAL-MEM,900\nLAX-PHX,1500\n"
OTHER_COSTS = b"lane,cost\nCHI-ATL,1300\nDAL-MEM,950\nLAX-PHX,1600\n"


def parse_spec(document):
    return decode_spec(json.dumps(document))


def create_members_with_policy(**settings):
    identities, _ = create_members(MEMBER_COUNT, 8, 0)
    policy = Policy(sessions=SessionPolicy(**settings))
    return identities, create_local_roster(identities, [f"h:{1 + i}" for i in range(MEMBER_COUNT)], policy)


@pytest.fixture
def simulation():
    return Simulation(MEMBER_COUNT, seed=1)


def submit_file(simulation, document, data=COSTS, allow_repeat=False):
    spec = parse_spec(document)
    session_id = simulation.announce(spec)
    simulation.submit(VICTIM, session_id, read_submission(data, spec), allow_repeat)
    return session_id


def test_respelled_lanes_do_not_hide_a_repeat(simulation):
    submit_file(simulation, DOCUMENT)
    respelled = attacks.respell_lanes(DOCUMENT | {"period": "2027-02"})
    with pytest.raises(ConflictError, match="mostly repeats"):
        submit_file(simulation, respelled)
    submit_file(simulation, respelled, OTHER_COSTS)


@pytest.mark.parametrize("document", [DOCUMENT, PROTECTED])
def test_respelled_topic_or_period_is_the_same_one(simulation, document):
    submit_file(simulation, document)
    for fields in ({"period": "2027-01 "}, {"period": "2027/1"}, {"topic": attacks.respell_name("van")}):
        with pytest.raises(ConflictError, match="already have a submission"):
            submit_file(simulation, document | fields, OTHER_COSTS)


@pytest.mark.parametrize("is_narrow_first", [False, True])
def test_narrowed_ranges_do_not_hide_repeated_curves(simulation, is_narrow_first):
    rows = [f"{lane},{price},{abs(price - 1500)}" for lane in LANES for price in (500, 1500, 2500)]
    data = "\n".join(["lane,price,cost", *rows]).encode()
    document = DOCUMENT | {"objective": {"type": "curve", "max_slope": 2}}
    documents = [document, attacks.narrow_other_lanes(document | {"period": "2027-02"})]
    first, second = reversed(documents) if is_narrow_first else documents
    submit_file(simulation, first, data)
    with pytest.raises(ConflictError, match="mostly repeats"):
        submit_file(simulation, second, data)


@pytest.mark.parametrize(
    ("document", "message"),
    [
        (attacks.request_slope_table(DOCUMENT, 64), "max_linked_grid_size"),
        (attacks.move_channel_split(DOCUMENT, 1300, compute_capacity(MEMBER_COUNT) // 2), "too wide"),
        (
            DOCUMENT
            | {
                "statistics": [],
                "objective": {"type": "quadratic", "below_cost_penalty": 3, "grid_size": 64},
            },
            "would expose single costs",
        ),
    ],
)
def test_every_roster_refuses_a_specification_that_opens_too_much(simulation, document, message):
    spec = parse_spec(document)
    with pytest.raises(InvalidInputError, match=message):
        simulation.announce(spec)
    announcement = sign_announcement(simulation.roster, simulation.identities[0], 0, encode_spec(spec))
    with pytest.raises(ProtocolViolationError, match=message):
        verify_announcement(simulation.roster, announcement)


@pytest.mark.parametrize(
    ("document", "message"),
    [
        (DOCUMENT, "allow_exact"),
        (attacks.narrow_other_lanes(PROTECTED), "min_range_share"),
        (attacks.request_slope_table(PROTECTED, 12), "max_linked_grid_size"),
        (PROTECTED | {"statistics": ["median"], "bucket_count": 64}, "max_bucket_count"),
        (PROTECTED | {"statistics": ["weighted_mean"], "max_volume": 10**7}, "max_volume"),
        (PROTECTED | {"objective": {"type": "curve", "max_slope": 1, "grid_size": 64}}, "max_grid_size"),
    ],
)
def test_members_of_a_new_alliance_reject_a_signed_announcement_beyond_the_policy(document, message):
    identities, roster = create_members_with_policy()
    verify_announcement(
        roster, sign_announcement(roster, identities[0], 0, encode_spec(parse_spec(PROTECTED)))
    )
    with pytest.raises(ProtocolViolationError, match=message):
        verify_announcement(
            roster, sign_announcement(roster, identities[0], 0, encode_spec(parse_spec(document)))
        )


def test_protected_sessions_take_unchanged_data_but_an_exact_one_then_does_not(simulation):
    for month in range(1, 13):
        submit_file(simulation, PROTECTED | {"period": f"2027-{month:02d}"})
    with pytest.raises(ConflictError, match="already have a submission"):
        submit_file(simulation, PROTECTED | {"decimals": 3}, allow_repeat=True)
    with pytest.raises(ConflictError, match="mostly repeats"):
        submit_file(simulation, DOCUMENT | {"period": "2028-01"})


def test_policy_can_space_the_sessions_of_one_topic(monkeypatch):
    members = create_members_with_policy(min_period_hours=0.01)
    monkeypatch.setattr("peermean.testing.simulator.create_members", lambda *_: members)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    submit_file(simulation, PROTECTED)
    with pytest.raises(ConflictError, match="the same topic"):
        submit_file(simulation, PROTECTED | {"period": "2027-02"}, OTHER_COSTS, allow_repeat=True)
    submit_file(simulation, PROTECTED | {"topic": "renamed"})
    submit_file(simulation, PROTECTED | {"topic": "reefer"}, OTHER_COSTS)
    for period in "2027-03", "2027-04", "2027-05":
        simulation.run_for(37)
        submit_file(simulation, PROTECTED | {"period": period})
        # One per topic, and this topic's latest expired one.
        assert len(simulation.nodes[VICTIM].host.list_keys("lock/recent/")) == 4


def test_policy_without_session_limits_has_the_encoding_of_the_first_release():
    expected = b'{"degree":8,"contributor_threshold":5,"minimum_inputs":5,"organizers":["a"]}'
    assert msgspec.json.encode(Policy(organizers=("a",))) == expected
    assert msgspec.json.decode(expected, type=Policy).session_policy.allow_exact
