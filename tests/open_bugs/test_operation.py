"""Open bugs in a node's resources."""

from tests.open_bugs.support import parametrize_trigger
from tests.protocol.amendments.support import Network
from tests.protocol.engine.support import MEMBER


@parametrize_trigger("amendment_count", 0, 3, "a node starts an engine for every chain")
def test_restarted_member_has_no_engine_for_a_retired_chain(amendment_count):
    network = Network()
    for index in range(amendment_count):
        network.amend_roster(policy={"minimum_inputs": 2 + index})
    network.run_for(30)
    network.restart(MEMBER)
    network.run_for(30)
    assert not any(engine.is_retired for engine in network.get_member(MEMBER).engines)
