"""A long series of announcements spreads in groups, and a close does not wait for its group."""

import pytest
from msgspec.structs import replace

from peermean.protocol.sessions import inventory_publisher
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 24
INTERVAL_SECONDS = 1000.0


@pytest.mark.parametrize("seed", range(3))
def test_close_ends_the_delay_of_its_announcement(monkeypatch, seed):
    simulation = Simulation(MEMBER_COUNT, seed=seed)
    spec = FreightSession(simulation).spec
    monkeypatch.setattr(inventory_publisher, "GROUPED_INVENTORY_INTERVAL_SECONDS", INTERVAL_SECONDS)
    for number in range(3 * inventory_publisher.INVENTORY_BURST_COUNT):
        session_id = simulation.announce(replace(spec, period=f"series-{number}"))
        simulation.run_for(0.1)

    def list_statuses():
        return [simulation.get_status(member, session_id) for member in range(1, MEMBER_COUNT)]

    assert set(list_statuses()) == {None}
    simulation.close(session_id)
    simulation.run_for(0.2)
    assert not {None, "open"} & set(list_statuses())
