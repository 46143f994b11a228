"""After a loss of state, each roster version fixes by itself which sessions may have had a withdrawal."""

from unittest.mock import MagicMock

import pytest

from peermean.errors import ConflictError
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import RosterEngine
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

MEMBER = 5


def test_session_that_arrives_before_its_version_has_caught_up_stays_paused():
    simulation, engines, values = Simulation(10, seed=1), MagicMock(loss_listeners=[]), {}
    store = MagicMock(read=values.get, write=values.__setitem__, list_lost_keys=lambda _: [])
    earlier = FreightSession(simulation)
    replace_disk(simulation, MEMBER, {})
    engine = simulation.nodes[MEMBER].engine
    engines.installed_rosters, engines.versions = (
        [simulation.roster],
        [RosterEngine(simulation.roster, engine)],
    )
    service = SessionService(engines, store)
    engines.loss_listeners[0]("empty-disk")
    service.record_catch_ups()  # The owner submits to a session of another version.
    simulation.run_until(lambda: engine.owner.is_ready)
    service.record_catch_ups()
    later = FreightSession(simulation, number=1, submitters=[])
    simulation.run_for(1)

    def check_after_restart(session):
        restarted = SessionService(engines, store)
        restarted.find_rows = lambda _: [MagicMock(id=bytes.fromhex(session.id))]
        restarted.record_catch_ups()
        restarted._check_not_withdrawn(session.spec)

    check_after_restart(later)
    with pytest.raises(ConflictError, match="may have been withdrawn"):
        check_after_restart(earlier)
