"""A session is refused if, and only if, it has too few inputs. It first waits 60 s for absent submitters."""

from functools import partial

import pytest

from peermean.membership.policy import Policy
from peermean.testing import simulator
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    create_simulation,
    wait_for_status,
)


@pytest.mark.parametrize("minimum_inputs", [10, 11])
def test_session_is_refused_if_absent_members_cannot_make_up_the_shortfall(monkeypatch, minimum_inputs):
    monkeypatch.setattr(simulator, "Policy", partial(Policy, minimum_inputs=minimum_inputs))
    monkeypatch.setattr(simulator, "create_members", simulator.create_members.__wrapped__)  # No cache.
    simulation = create_simulation(12)
    session = FreightSession(simulation, submitters=range(3))
    for member in (10, 11):
        simulation.crash(member)
    session.close()
    assert wait_for_status(session, timeout_seconds=100).status == "refused"
