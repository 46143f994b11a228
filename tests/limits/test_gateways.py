"""Two gateways may cheat, so a light member needs a third. See docs/security.md#light-members."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest

from peermean.errors import UnavailableError
from peermean.light.rosters import LightRosters
from peermean.membership.roster import get_roster_path, save_roster
from peermean.testing.light_network import LightSimulation


@pytest.mark.parametrize("answer_count", [2, 3])
def test_command_needs_the_answers_of_three_gateways(tmp_path, answer_count):
    roster = LightSimulation(12, 1, seed=1).roster
    save_roster(roster, get_roster_path(tmp_path, 1))
    gateways = Mock(
        poll_gateways=AsyncMock(return_value=[1] * answer_count),
        refusing_names=set(),
        protocol_reports={},
        failures={},
    )
    store = Mock(read=lambda _: None, list_keys=lambda _: [])
    rosters = LightRosters(roster.light_members[0].name, tmp_path, store, gateways)
    with pytest.raises(UnavailableError, match="expected 3") if answer_count < 3 else nullcontext():
        asyncio.run(rosters.fetch_later_versions())
    assert gateways.poll_gateways.await_args_list[0].args[0] == rosters.list_gateways()
