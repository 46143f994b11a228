"""A queue of approved changes of light members delays no close, and drops no input."""

import random

import pytest

from peermean.membership.identity import Identity
from tests.protocol.amendments.support import MEMBERS, Network

PROPOSAL_COUNT = 25
CHANGES_PER_PROPOSAL = 4


def create_records(prefix, generator):
    names = (f"{prefix}-{index}" for index in range(PROPOSAL_COUNT * CHANGES_PER_PROPOSAL))
    return [Identity.from_seed(name, generator.randbytes(32)).describe_light_member() for name in names]


@pytest.mark.parametrize("seed", range(1, 3))
def test_sessions_close_within_two_slots_during_100_joins_and_100_departures(seed):
    """With seed 1, a close takes a third slot unless the amendment awaits its snapshots."""
    network, generator = Network(), random.Random(seed)
    old, new = (create_records(prefix, generator) for prefix in ("old", "new"))
    network.wait_for_version(network.amend_roster(added=old).version)
    session_ids = [network.announce_session(str(period)) for period in range(4)]
    for session_id in session_ids:
        network.submit_inputs(session_id)
    first_version, chain = network.get_roster().version, network.get_member(0).current_engine.chain
    slot_numbers = {}
    chain.decision_listeners.append(
        lambda number, _, value: slot_numbers.update({key.hex(): number for key in value.opened_ids})
    )
    for index in range(PROPOSAL_COUNT):
        expelled = [item.name for item in old[index::PROPOSAL_COUNT]]
        network.propose_changes(added=new[index::PROPOSAL_COUNT], expelled=expelled)
    network.run_until(lambda: network.get_roster().version > first_version)
    for session_id in session_ids:
        head_number = chain.head.number
        assert network.finish_session(session_id) == MEMBERS
        assert slot_numbers[session_id] <= head_number + 1
    assert network.get_roster().version < first_version + PROPOSAL_COUNT, "the closes met no amendment"
    network.wait_for_version(first_version + PROPOSAL_COUNT)
    assert set(network.get_roster().light_members) == set(new)
