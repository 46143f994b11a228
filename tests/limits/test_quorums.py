"""Requests and sessions whose state only absent members, or none at all, could know.

See docs/reliability.md#limits. Each test has a case on either side of its limit.
"""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.protocol.entry import frames
from peermean.protocol.lineage.summaries import SUMMARY_PREFIX
from peermean.protocol.register.writer import InputState
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.scenario import FreightSession
from tests.faults.test_pending_cancellation import call_owner
from tests.faults.test_stale_inputs import change_input
from tests.open_bugs.support import create_simulation, wait_for_status
from tests.protocol.amendments.support import NEW_POLICY, Network
from tests.protocol.amendments.test_counted_members import submit_again
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS
from tests.protocol.entry.support import OWNER, alter_type, open_ready_session
from tests.protocol.entry.test_register_read import list_heaviest_holders, observe_states, restart_on_disk
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import store_released_close


@pytest.mark.parametrize(("connected_hop_count", "expected_members"), [(2, MEMBERS), (0, OTHERS)])
def test_grace_period_covers_only_a_request_that_a_holder_knows_of(connected_hop_count, expected_members):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session(OTHERS, grace_seconds=5)
    if not connected_hop_count:
        simulation.partition([MEMBER], OTHERS)
    call = network.submit_input(MEMBER, session_id)
    simulation.run_for(connected_hop_count * simulation.max_delay_seconds)
    simulation.partition([MEMBER], OTHERS)
    network.close_session(session_id)
    simulation.run_for(1)
    simulation.heal()
    assert network.wait_for_result(session_id) == expected_members
    assert call.is_acknowledged == (MEMBER in expected_members)


@pytest.mark.parametrize(("absent_count", "expected_status"), [(3, "refused"), (5, "delayed")])
def test_cancellation_needs_a_quorum(absent_count, expected_status):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    for member in MEMBERS[-absent_count:]:
        simulation.crash(member)
    call_owner(session, 0, "cancel_session")
    simulation.run_for(60)
    assert simulation.get_status(0, session.id) == expected_status


@pytest.mark.parametrize(("absent_count", "is_period_free"), [(3, True), (4, False)])
def test_withdrawal_frees_its_period_only_with_a_write_quorum(absent_count, is_period_free):
    """Without that quorum, the input may still count."""
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(5)
    for member in simulation.roster.neighbors[MEMBER][-absent_count:]:
        simulation.pause(member)
    change_input(session, None)
    simulation.run_for(60)
    with suppress(ConflictError):
        simulation.submit(MEMBER, second_id, session.market.get_submission(MEMBER))
    assert simulation.nodes[MEMBER].engine.owner.get_status(second_id).has_input == is_period_free


@pytest.mark.parametrize(("absent_members", "expected_status"), [([], "refused"), ([MEMBER], "delayed")])
def test_session_that_an_upgrade_interrupted_needs_every_member(absent_members, expected_status):
    """The absent member may have the result of release 0.2.0."""
    session = create_stored_session(create_simulation())
    store_released_close(session, version=2, locked_members=MEMBERS)
    for member in MEMBERS:
        if member not in absent_members:
            session.simulation.restart(member)
    assert wait_for_status(session, timeout_seconds=600).status == expected_status


@pytest.mark.parametrize(
    ("is_absent", "expected_state"), [(False, InputState.COMMITTED), (True, InputState.NONE)]
)
def test_empty_disk_misses_an_unacknowledged_entry_whose_holders_are_absent(is_absent, expected_state):
    network = EntryNetwork(20)
    session_id, holders = open_ready_session(network), list_heaviest_holders(network)[:2]
    alter_type(network, OWNER, frames.Register, lambda peer, frame: frame if peer in holders else None)
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(1)
    assert network.find_committed_version(OWNER, session_id) is None
    for holder in holders if is_absent else ():
        network.simulation.pause(holder)
    restart_on_disk(network, {})
    assert observe_states(network, session_id)[-1] is expected_state


@pytest.mark.parametrize(("is_summary_lost", "expected_members"), [(False, MEMBERS[6:]), (True, MEMBERS)])
def test_period_counts_twice_only_if_no_record_of_the_earlier_chain_remains(
    is_summary_lost, expected_members
):
    network = Network()
    network.submit_inputs(first_id := network.announce_session("1"), MEMBERS[:6])
    network.finish_session(first_id)
    roster = network.amend_roster(policy=NEW_POLICY)
    for member in MEMBERS:
        network.crash(member)
        network.roster_directories[member] = [roster]
        if is_summary_lost:
            disk = network.nodes[member].disk
            network.nodes[member].disk = {
                key: disk[key] for key in disk if not key.startswith(SUMMARY_PREFIX)
            }
    for member in MEMBERS:
        network.restart(member)
    network.wait_for_version(2)
    assert network.finish_session(submit_again(network, "1")) == expected_members
