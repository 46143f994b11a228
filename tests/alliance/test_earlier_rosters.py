"""`fetch-earlier` over several roster versions."""

import asyncio
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.errors import UnavailableError
from peermean.membership.roster_directory import load_roster_directory
from peermean.node.archive.earlier_result_store import EarlierResultStore
from peermean.node.owner.earlier_results import EarlierResultExchange
from peermean.node.runtime.peer_requests import RosterRequest
from peermean.protocol.core.frames import encode
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import install_roster
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.alliance.test_roster_changes import FIRST, SECOND, adopt_draft
from tests.cli.support import run_command
from tests.node.support import wait_until

THIRD = adopt_draft(create_next_draft(SECOND, RosterChanges(expelled=["m09"])), SECOND)
OWN_NAME = "m24"
NEIGHBOR_NAMES = [THIRD.members[index].name for index in THIRD.neighbors[THIRD.get_index(OWN_NAME)]]
FORGED_SECOND = replace(SECOND.document, approval_signature=FIRST.document.approval_signature)


def fetch_rosters(forger_names=(), silent_names=()):
    """Return the store of a member that has only version 3, and the number of requests to each neighbor."""
    values, request_counts = {}, Counter()

    async def send_request(name, request, timeout_seconds):
        request_counts[name] += 1
        if name in silent_names:
            await asyncio.sleep(timeout_seconds or 3600)
            return None
        if not isinstance(request, RosterRequest):
            return encode({})
        if request.version == 1:
            return encode(FIRST.document)
        return encode(FORGED_SECOND if name in forger_names else SECOND.document)

    store = SimpleNamespace(read=values.get, write=values.__setitem__, list_keys=lambda prefix: [])
    engines, results = mock.MagicMock(versions=[]), EarlierResultStore(store)
    engines.current.roster, engines.peer_requests.send_request = THIRD, send_request
    exchange = EarlierResultExchange(
        engines, mock.AsyncMock(earlier_results=results), OWN_NAME, lambda: [THIRD]
    )
    asyncio.run(exchange.fetch_results())
    return results, request_counts


def test_copy_of_a_roster_with_invalid_approvals_is_replaced():
    results, _ = fetch_rosters(forger_names=NEIGHBOR_NAMES[:2])
    assert encode(results.find_roster(2).document) == encode(SECOND.document)
    with pytest.raises(UnavailableError, match="no neighbor sent roster version 2"):
        fetch_rosters(forger_names=NEIGHBOR_NAMES)


def test_silent_neighbor_costs_one_timeout(monkeypatch):
    monkeypatch.setattr("peermean.node.owner.earlier_results.REQUEST_TIMEOUT_SECONDS", 0.01)
    _, request_counts = fetch_rosters(silent_names=NEIGHBOR_NAMES[:1])
    assert request_counts[NEIGHBOR_NAMES[0]] == 1


def test_written_rosters_include_the_versions_without_results(tmp_path):
    with run_alliance(tmp_path) as alliance:
        alliance.install_version(alliance.assemble_amendment("share_earlier_results=true"))
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        (output_directory := tmp_path / "fetched").mkdir()
        config_file = Path(alliance.nodes[5].config_file)
        run_command("session", "fetch-earlier", "--rosters", output_directory, "--config", config_file)
    assert [roster.version for roster in load_roster_directory(output_directory)] == [1, 2, 3]


def test_later_member_writes_its_own_rosters_without_shared_results(tmp_path):
    with run_alliance(tmp_path / "cluster") as alliance:
        node, request = create_node(alliance, tmp_path, "later")
        roster = alliance.assemble_amendment("share_earlier_results=false", added=[request])
        with run_new_nodes(roster, [node], alliance.nodes), node.create_client() as client:
            install_roster([*alliance.nodes, node], alliance.assemble_amendment("exposure_budget=61"))
            wait_until(lambda: client.get_node().rosters[-1].version == 3)
            wait_until(client.fetch_earlier_results)
            (output_directory := tmp_path / "fetched").mkdir()
            run_command(
                "session", "fetch-earlier", "--rosters", output_directory, "--config", node.config_file
            )
    assert [roster.version for roster in load_roster_directory(output_directory)] == [2, 3]
