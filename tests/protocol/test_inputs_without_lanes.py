"""An input without lanes counts toward `minimum_inputs`, but toward no lane's `contributor_threshold`."""

import pytest

from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.submission import create_empty_submission
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import create_simulation, wait_for_status


@pytest.mark.parametrize(("empty_count", "expected_status"), [(0, "refused"), (1, "done")])
def test_four_inputs_with_lanes_publish_no_figure(empty_count, expected_status):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=range(4), dense=True)
    for member in range(4, 4 + empty_count):
        owner, submission = simulation.nodes[member].engine.owner, create_empty_submission(session.spec)
        owner.submit_input(session.id, submission, False, standing=StandingRequest(b"", None))
    simulation.run_for(1)
    session.close()
    assert wait_for_status(session).status == expected_status
    if empty_count:
        assert {lane.mean for lane in simulation.get_result(0, session.id).lanes} == {None}
