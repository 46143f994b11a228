"""On running nodes, whether a member has an input does not depend on how its costs compare with a range."""

import contextlib
import itertools
import os
from pathlib import Path

import numpy as np
import pytest

from peermean.errors import ConflictError, InvalidInputError, NotFoundError
from peermean.files.options import ReadOptions
from peermean.statistics.contribution import Limit
from peermean.statistics.submission import Submission
from peermean.testing.organizer_attacks import search_cost
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until

COST = 1240.08
STANDING_INDEX = 3
STANDING_TOPICS = ("standing", "monthly")


def create_file(cost):
    return f"lane,cost\nCHI-ATL,{cost}\n".encode()


def configure_standing_submissions(cluster):
    config_file = Path(cluster.nodes[STANDING_INDEX].config_file)
    rules = [
        f'[[standing_submissions]]\ntopic = "{topic}"\nfile = "costs.csv"\nreuse_file = true\n'
        for topic in STANDING_TOPICS
    ]
    config_file.write_text("\n".join([config_file.read_text(), *rules]))
    config_file.with_name("costs.csv").write_bytes(create_file(COST) + b"DAL-MEM,900\n")
    os.utime(config_file.with_name("costs.csv"), (0, 0))


@pytest.fixture(scope="module")
def clients(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_standing_submissions) as cluster:
        yield [node.create_client() for node in cluster.nodes]


def announce_session(clients, topic, maximum=6000, **fields):
    lanes = [{"lane": "CHI-ATL", "min": 400, "max": maximum}]
    document = {"topic": topic, "period": "2027-01", "mode": "exact", "lanes": lanes}
    session_id = clients[0].create_session(document | fields)
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


def has_warning(client, text):
    return any(text in warning for warning in client.get_node(own_costs=True).warnings)


@pytest.mark.parametrize(
    ("index", "kind", "expected"), [(1, "file", 2048), (4, "encoded", 2048), (5, "approved", COST)]
)
def test_range_search_over_new_topics_and_files_finds_only_a_power_of_two(clients, index, kind, expected):
    """The positive control approves the terms of every session."""
    victim, numbers = clients[index], itertools.count(1)

    def is_counted(maximum):
        number = next(numbers)
        session_id = announce_session([clients[0], victim], f"search {kind} {number}", maximum)
        options = ReadOptions(approve_terms=session_id if kind == "approved" else None)
        with contextlib.suppress(InvalidInputError):
            if kind == "encoded":
                victim.submit_input(session_id, Submission(np.array([True]), np.array([124000 + number])))
            else:
                victim.submit_file(session_id, create_file(COST) + b"\n" * number, options)
        has_input = victim.get_session(session_id).has_input
        victim.withdraw_input(session_id)
        return has_input

    assert search_cost(is_counted, 400, 6000) == expected


def test_typo_is_an_error_each_time_and_under_other_ranges(clients):
    client, data = clients[2], create_file(18730)
    for maximum in (6000, 7000):
        session_id = announce_session(clients, "typo", maximum)
        for send_file in (client.preview_file, client.submit_file, client.submit_file):
            with pytest.raises(InvalidInputError, match="lane 'CHI-ATL': cost 18730 is outside"):
                send_file(session_id, data)


def test_encoded_submission_can_approve_a_changed_range(clients):
    client, submission = clients[2], Submission(np.array([True]), np.array([150000]))
    first_id, second_id = (
        announce_session(clients, "encoded", lanes=[{"lane": "encoded", "min": 400, "max": maximum}])
        for maximum in (6000, 1800)
    )
    client.submit_input(first_id, submission)
    client.withdraw_input(first_id)
    with pytest.raises(InvalidInputError, match="max of lane 'encoded'"):
        client.submit_input(second_id, submission)
    assert client.submit_input(second_id, submission, approve_terms=True).lane_count == 1


@pytest.mark.parametrize(("lane", "cost", "maximum"), [("typo", 18730, 7000), ("unnoticed-typo", 5730, 3000)])
def test_cost_that_recurs_in_a_new_file_is_an_error_under_other_ranges(clients, lane, cost, maximum):
    client = clients[2]
    first_id, second_id = (
        announce_session(clients, f"recurring-{lane}", lanes=[{"lane": lane, "min": 400, "max": limit}])
        for limit in (6000, maximum)
    )
    with contextlib.suppress(InvalidInputError):
        client.preview_file(first_id, f"lane,cost\n{lane},{cost}\n".encode())
    with pytest.raises(InvalidInputError, match=f"cost {cost + 1} is outside"):
        client.submit_file(second_id, f"lane,cost\n{lane},{cost + 1}\n".encode())
    assert not client.get_session(second_id).has_input


def test_volume_above_the_cap_is_limited_in_a_protected_session(clients):
    session_id = announce_session(
        clients, "cap", mode="protected", statistics=["weighted_mean"], max_volume=50
    )
    receipt = clients[2].submit_file(session_id, b"lane,cost,volume\nCHI-ATL,1000,70\n")
    assert Limit("CHI-ATL", "volume", 70, 50) in receipt.limits


def test_standing_submission_is_limited_and_follows_only_approved_terms(clients):
    victim = clients[STANDING_INDEX]
    session_id = announce_session(clients, "standing", 1200)
    wait_until(lambda: has_warning(victim, "cost 1240.08 counts as 1200; row 3 was skipped"))
    for index, client in enumerate(clients[5:]):
        client.submit_file(session_id, create_file(1000 + index - 2))
    clients[0].close_session(session_id)
    lane = victim.wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0]
    assert (lane.count, lane.mean) == (6, pytest.approx((5 * 1000 + 1200) / 6))

    probes = [announce_session(clients, "standing", maximum, period="2027-02") for maximum in (1240, 1241)]
    for probe in probes:
        wait_until(lambda probe=probe: has_warning(victim, f"{probe}: the session's lanes, ranges"))
        assert not victim.get_session(probe).has_input


def test_unchanged_standing_submissions_are_accepted_and_a_withdrawal_stays(clients):
    victim = clients[STANDING_INDEX]

    def announce_month(month):
        return announce_session(clients, "monthly", mode="protected", period=f"month {month}")

    session_ids = [announce_month(month) for month in range(12)]
    wait_until(lambda: all(victim.get_session(session_id).has_input for session_id in session_ids))
    victim.withdraw_input(session_ids[0])
    later_id = announce_month(12)
    wait_until(lambda: victim.get_session(later_id).has_input)
    assert not victim.get_session(session_ids[0]).has_input


def test_withdrawn_members_are_not_inputs_and_an_empty_file_loses_nothing(clients):
    session_id = announce_session(clients, "withdrawal")
    for index, client in enumerate(clients[5:]):
        client.submit_file(session_id, create_file(2000 + index))
    with pytest.raises(InvalidInputError, match="peermean session withdraw"):
        clients[5].submit_file(session_id, clients[5].get_template(session_id))
    assert [lane.cost for lane in clients[5].get_input(session_id)] == [2000]
    for client in clients[6:]:
        assert not client.withdraw_input(session_id).has_input
    with pytest.raises(NotFoundError):
        clients[6].get_input(session_id)
    clients[0].close_session(session_id)
    assert "too few inputs: 1 of" in clients[5].wait_until_final(session_id, TIMEOUT_SECONDS).reason
    with pytest.raises(ConflictError, match="closed"):
        clients[5].withdraw_input(session_id)
