"""A light member takes a roster file only from more gateways than can cheat or be on a fork."""

from unittest.mock import Mock

import pytest

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.api import light
from peermean.light.rosters import LightRosters
from peermean.membership.roster import get_roster_path, save_roster
from peermean.protocol.core.frames import encode
from peermean.testing.simulator import Simulation
from tests.light.test_cheating_gateways import start_gateways
from tests.light.test_gateway_links import create_gateways
from tests.network.harness import run_with_network


@pytest.mark.parametrize(("installed_count", "expected_version"), [(1, 1), (2, 1), (3, 2)])
@run_with_network
async def test_file_needs_three_gateways(network, tmp_path, installed_count, expected_version):
    simulation = Simulation(9, seed=1)
    previous = simulation.roster
    draft = create_next_draft(previous, RosterChanges(policy={"minimum_inputs": 6}), ())
    approvals = [approve_draft(identity, draft, previous) for identity in simulation.identities]
    document = assemble_roster(draft, approvals, previous)[0].document
    ahead = {light.VersionQuery: (0, encode(2)), light.RosterQuery: (0, encode(document))}
    behind = {light.VersionQuery: (0, encode(1)), light.RosterQuery: (0, None)}
    members = await start_gateways(network, [ahead] * installed_count + [behind] * (5 - installed_count))
    save_roster(previous, get_roster_path(tmp_path, 1))
    store, gateways = Mock(read=lambda _: None, list_keys=lambda _: []), create_gateways()
    rosters = LightRosters("light-0", tmp_path, store, gateways)
    await rosters._follow_nodes(members)
    assert rosters.latest.version == expected_version
    await gateways.close()
