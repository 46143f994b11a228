"""A standing rule submits no rate outside its period, and no file that the member has overridden."""

import pytest

from peermean.api.config import StandingSubmission
from tests.alliance.support import create_file
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.clusters import announce_session, run_members, update_config

MEMBER = 8
HEADER, CURRENT_ROW = "Lane,Cost,Effective,Expires\n", "A-B,1900,2026-07-01,2027-06-30\n"
DATED_TOPICS = ("expired", "future", "manual-1800", "manual-1801", "automatic")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("exports")


@pytest.fixture(scope="module")
def clients(directory):
    options = {"duplicates": "mean"}
    rules = [
        StandingSubmission(topic=topic, file=directory / f"{topic}-{{period}}.csv", read_options=options)
        for topic in DATED_TOPICS
    ]
    rules.append(StandingSubmission(topic="contract", file=directory / "contract.csv", reuse_file=True))

    def add_rules(cluster):
        update_config(cluster.nodes[MEMBER], standing_submissions=tuple(rules))

    with run_members(directory / "cluster", prepare=add_rules) as (_, running_clients):
        yield running_clients


def wait_for_costs(client, session_id):
    wait_until(lambda: client.get_session(session_id).input_state == "committed")
    return [lane.cost for lane in client.get_input(session_id)]


def wait_for_rejection(client, session_id, text):
    def has_warning():
        assert not client.get_session(session_id).has_input
        return any(session_id in item and text in item for item in client.get_node(own_costs=True).warnings)

    wait_until(has_warning)
    wait_until(lambda: any(alert.session == session_id for alert in client.list_alerts()))


@pytest.mark.parametrize(
    ("topic", "row"),
    [("expired", "A-B,1100,2024-01-01,2024-12-31\n"), ("future", "A-B,4100,2028-01-01,2028-12-31\n")],
)
def test_rate_outside_the_period_does_not_count(clients, directory, topic, row):
    (file := directory / f"{topic}-2026-12.csv").write_text(HEADER + row + CURRENT_ROW)
    wait_for_rejection(clients[MEMBER], session_id := announce_session(clients, topic), "does not apply")
    file.write_text(HEADER + CURRENT_ROW)
    assert wait_for_costs(clients[MEMBER], session_id) == [1900]


def test_reused_table_counts_until_it_expires_and_days_cannot_query_its_dates(clients, directory):
    (directory / "contract.csv").write_text(HEADER + CURRENT_ROW)
    member = clients[MEMBER]
    assert wait_for_costs(member, announce_session(clients, "contract")) == [1900]
    wait_for_rejection(member, announce_session(clients, "contract", "2027-07"), "does not apply")
    for day in ("2027-06-30", "2027-07-01"):
        wait_for_rejection(member, announce_session(clients, "contract", day), "format is not approved")


@pytest.mark.parametrize("manual_cost", [1800, 1801, None])
def test_replacing_session_gets_the_file_only_without_a_manual_submission(clients, directory, manual_cost):
    topic, member = f"manual-{manual_cost}" if manual_cost else "automatic", clients[MEMBER]
    (file := directory / f"{topic}-2026-12.csv").write_bytes(create_file(1800))
    first_id = announce_session(clients, topic)
    assert wait_for_costs(member, first_id) == [1800]
    if manual_cost:
        member.submit_file(first_id, create_file(manual_cost))
    clients[0].cancel_session(first_id)
    member.wait_until_final(first_id, TIMEOUT_SECONDS)
    file.write_bytes(create_file(5500))
    second_id = announce_session(clients, topic)
    if manual_cost:
        wait_for_rejection(member, second_id, f"your input to session {first_id}")
    else:
        assert wait_for_costs(member, second_id) == [5500]
