"""Coordinators that ignore the grace period cannot have a session with enough inputs refused within it."""

import pytest

from peermean.protocol.chain.slot import Slot
from peermean.protocol.engine.engine import Engine
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import pause_member, wait_for_status

pytestmark = pytest.mark.dealing_only

LATE_ABSENCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="voters count from the close")


class NonDeferringSlot(Slot):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        original = self.rules.complete_manifest

        def complete_manifest(*arguments):
            for period in self.rules.grace_periods.values():
                period.should_defer = lambda *_: False
            return original(*arguments)

        self.rules.complete_manifest = complete_manifest


@pytest.mark.parametrize(("seed", "grace_seconds"), [(2, 600), pytest.param(1, 300, marks=LATE_ABSENCE)])
def test_session_is_not_refused_during_an_absence_within_its_grace_period(seed, grace_seconds):
    cheaters = dict.fromkeys((7, 8), type("NonDeferringEngine", (Engine,), {"slot_class": NonDeferringSlot}))
    simulation = Simulation(9, seed=seed, cheaters=cheaters)
    session = FreightSession(simulation, submitters=range(1, 6), grace_seconds=grace_seconds)
    pause_member(simulation, 4, 45)
    session.close()
    simulation.call_later(15, lambda: pause_member(simulation, 5, grace_seconds - 3))
    assert wait_for_status(session, timeout_seconds=grace_seconds + 200).status == "done"
