"""What the policy of a new alliance keeps an organizer from learning, on running nodes."""

import json
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import patch

import pytest

from peermean.client import Client
from peermean.errors import ConflictError, InvalidInputError
from peermean.files.options import ReadOptions
from peermean.membership.policy import Policy, create_alliance_policy
from tests.node import test_standing_rules as rules
from tests.node.support import wait_until
from tests.node.test_turnout_limits import search_cost
from tests.open_bugs.clusters import amend_roster, run_members

DAY_SECONDS = 86_400
FILE = b"lane,cost\nCHI-ATL,1800\n"


def configure_rule(cluster):
    with Path(cluster.nodes[1].config_file).open("a") as file:
        file.write('\n[[standing_submissions]]\ntopic = "ahead"\nfile = "ahead.csv"\nreuse_file = true\n')
    config_file = Path(cluster.nodes[0].config_file)
    for topic, open_hours in (("too-short", 12), ("long-enough", 24)):
        document = {"topic": topic, "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}]}
        config_file.with_name(f"{topic}.json").write_text(json.dumps(document))
        with config_file.open("a") as file:
            file.write(f'\n[[recurring_sessions]]\nspec_file = "{topic}.json"\n')
            file.write(f'every = "day"\nopen_hours = {open_hours}\n')


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with ExitStack() as resources:
        with patch("peermean.cluster.plan.Policy", partial(Policy, limits=create_alliance_policy({}).limits)):
            members = run_members(tmp_path_factory.mktemp("cluster"), prepare=configure_rule)
            running_cluster, _ = resources.enter_context(members)
        yield running_cluster


def announce_session(cluster, topic, period, name="CHI-ATL", maximum=6000, **fields):
    lanes = [{"lane": name, "min": 400, "max": maximum}, *fields.pop("other_lanes", ())]
    document = {"topic": topic, "period": period, "lanes": lanes, "closes_at": time.time() + 2 * DAY_SECONDS}
    session_id = cluster.nodes[0].create_client().create_session(document | fields)
    for node in cluster.nodes[1:]:
        node.create_client().wait_for_announcement(session_id, rules.TIMEOUT_SECONDS)
    return session_id


def test_input_does_not_show_between_which_powers_of_two_a_cost_lies(cluster):
    assert search_cost(cluster, "W", 1240) == search_cost(cluster, "X", 700) == [True] + [False] * 4


@pytest.mark.parametrize(
    ("member_index", "changes"),
    [
        (2, {"maximum": 6001}),
        (3, {"topic": "another topic"}),
        (4, {"name": "chi atl"}),
        (5, {"statistics": ["weighted_mean"], "max_volume": 500}),
    ],
)
def test_organizer_cannot_force_a_grid_without_the_approval_of_the_member(cluster, member_index, changes):
    member, topic = cluster.nodes[member_index].create_client(), f"grid {member_index}"
    member.submit_file(announce_session(cluster, topic, "2026-01"), FILE)
    fields, file = {"topic": topic} | changes, b"lane,cost,volume\nCHI-ATL,1850,10\n"
    session_id = announce_session(cluster, period="2026-02", **fields)
    with pytest.raises(InvalidInputError, match="not approved"):
        member.submit_file(session_id, file)
    assert not member.get_session(session_id).has_input
    member.submit_file(session_id, file, ReadOptions(approve_terms=session_id))
    member.submit_file(announce_session(cluster, period="2026-03", **fields), file)


def test_next_period_with_a_further_lane_needs_no_approval(cluster):
    member = cluster.nodes[6].create_client()
    member.submit_file(announce_session(cluster, "growing", "2026-01"), FILE)
    other_lanes = [{"lane": "DAL-LAX", "min": 400, "max": 5000}]
    session_id = announce_session(cluster, "growing", "2026-02", other_lanes=other_lanes)
    assert member.submit_file(session_id, FILE + b"DAL-LAX,2500\n").lane_count == 2


def test_organizer_is_told_why_it_cannot_close_early(cluster):
    with pytest.raises(InvalidInputError, match=r"too soon.*min_open_hours to 24"):
        announce_session(cluster, "short", "2026-01", closes_at=time.time() + 3600)
    with pytest.raises(ConflictError, match="min_open_hours"):
        cluster.nodes[0].create_client().close_session(announce_session(cluster, "short", "2026-01"))


def test_schedule_states_no_deadline_that_the_members_would_exceed(cluster):
    organizer, session_id = cluster.nodes[0].create_client(), announce_session(cluster, "weekly", "2026-01")
    with pytest.raises(InvalidInputError, match=r"is 12, .*min_open_hours to 24"):
        organizer.schedule_topic(session_id, "week", open_hours=60, delay_hours=48)
    assert organizer.schedule_topic(session_id, "week", open_hours=72, delay_hours=48).open_hours == 72


def test_recurring_session_below_min_open_hours_is_not_announced(cluster):
    organizer = cluster.nodes[0].create_client()
    wait_until(lambda: "long-enough" in [session.topic for session in organizer.list_sessions()])
    (warning,) = [item for item in organizer.get_node().warnings if "min_open_hours to 24" in item]
    assert "too-short.json" in warning
    assert "too-short" not in [session.topic for session in organizer.list_sessions()]


def test_standing_rule_does_not_admit_a_session_that_is_announced_ahead(cluster):
    member = cluster.nodes[1].create_client()
    first_id, second_id = (
        announce_session(
            cluster, "ahead", f"2026-0{number}", closes_at=time.time() + 2 * number * DAY_SECONDS
        )
        for number in (1, 2)
    )
    rules.write_file(cluster, "ahead", FILE.decode())
    rules.wait_for_input(member, first_id)
    wait_until(lambda: member.get_session(second_id).input_state == "pending")
    cluster.nodes[0].create_client().cancel_session(first_id)
    rules.wait_for_input(member, second_id)
    assert member.get_session(second_id).early_submitter is None


def test_series_without_deadlines_is_not_announced_ahead(cluster):
    first_id = announce_session(cluster, "unordered", "2026-01", closes_at=None)
    with pytest.raises(ConflictError, match=f"{first_id} .* give both a closes_at"):
        announce_session(cluster, "unordered", "2026-02")


def test_running_alliance_adopts_the_limits_for_nodes_and_light_members(tmp_path):
    with run_members(tmp_path, light_member_count=1) as (cluster, clients):
        amend_roster(clients, settings={"min_open_hours": 24, "approve_changed_terms": True})
        first_id, second_id = (announce_session(cluster, topic, "2026-01") for topic in ("van", "new"))
        with pytest.raises(ConflictError, match="min_open_hours"):
            clients[0].close_session(first_id)
        with Client.from_config(cluster.light_members[0].config_file) as member:
            member.submit_file(first_id, FILE)
            with pytest.raises(InvalidInputError, match="not approved"):
                member.submit_file(second_id, FILE)
