"""A stored submission that a member cannot decode stops no session, and its acknowledged input counts."""

import pytest

from peermean.statistics.submission import Submission
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec, create_submissions

MEMBER_COUNT = 12


@pytest.mark.parametrize("unreadable_count", [1, 6])
def test_unreadable_submissions_do_not_stop_the_chain(unreadable_count):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session_id = simulation.announce(create_spec([(400, 6000)]))
    (submission,) = create_submissions([[190_000]])
    for member in range(MEMBER_COUNT):
        simulation.submit(member, session_id, submission)
    simulation.run_for(0.05)
    for node in simulation.nodes[:unreadable_count]:
        (key,) = node.host.list_keys("submission/")
        assert Submission.from_bytes(node.host.read(key)) == submission
        node.execute(node.host, lambda node=node, key=key: node.host.write(key, submission.to_bytes()[:-1]))
    simulation.run_for(0.05)
    simulation.close(session_id)
    simulation.wait_until_final(session_id, range(MEMBER_COUNT))
    result = simulation.get_result(0, session_id)
    assert result.counted == [member.name for member in simulation.roster.members]
    assert result.lanes[0].mean == 1900
