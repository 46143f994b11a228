"""Requests and sessions whose state only absent members know."""

from contextlib import suppress

from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.lineage.summaries import SUMMARY_PREFIX
from peermean.protocol.sessions.outcome_store import OUTCOME_PREFIX
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.scenario import FreightSession
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import change_input
from tests.open_bugs.support import create_simulation, parametrize_trigger, wait_for_status
from tests.protocol.amendments.support import NEW_POLICY, Network
from tests.protocol.amendments.test_counted_members import submit_again
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import store_released_close


@parametrize_trigger("connected_hop_count", 2, 0, "no holder learns that the request is pending")
def test_grace_period_covers_a_request_during_a_short_partition(connected_hop_count):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session(OTHERS, grace_seconds=5)
    if not connected_hop_count:
        simulation.partition([MEMBER], OTHERS)
    network.submit_input(MEMBER, session_id)
    simulation.run_for(connected_hop_count * simulation.max_delay_seconds)
    simulation.partition([MEMBER], OTHERS)
    network.close_session(session_id)
    simulation.run_for(1)
    simulation.heal()
    assert network.wait_for_result(session_id) == MEMBERS


@parametrize_trigger("absent_count", 3, 4, "the withdrawal has no write quorum")
def test_withdrawal_frees_its_period_while_neighbors_are_absent(absent_count):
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
    assert simulation.nodes[MEMBER].engine.owner.get_status(second_id).has_input


@parametrize_trigger("absent_count", 1, 2, "4 answers can neither confirm the disk nor show that none will")
def test_intact_node_takes_a_withdrawal_although_neighbors_are_emptied_and_absent(absent_count):
    simulation = create_simulation()
    FreightSession(simulation, dense=True)
    simulation.run_for(3)
    neighbors = simulation.roster.neighbors[MEMBER]
    emptied_members, absent_members = neighbors[-2:], neighbors[1 : 1 + absent_count]
    for member in (MEMBER, *emptied_members, *absent_members):
        simulation.crash(member)
    for member in emptied_members:
        replace_disk(simulation, member, {})
    simulation.restart(MEMBER)
    simulation.run_for(2 * OUTAGE_SECONDS)
    assert simulation.nodes[MEMBER].engine.owner.accepts_submissions


@parametrize_trigger("absence_seconds", 60, OUTAGE_SECONDS + 15, "the timeout makes 3 holders abstain")
def test_session_from_after_three_disk_losses_takes_inputs_once_all_members_run(absence_seconds):
    simulation, emptied_members, absent_member = create_simulation(), (1, 3, 4), 7
    simulation.run_for(3)
    for member in (*emptied_members, absent_member):
        simulation.crash(member)
    for member in emptied_members:
        replace_disk(simulation, member, {})
    simulation.run_for(20)
    session = FreightSession(simulation, dense=True, submitters=[])
    simulation.run_for(absence_seconds)
    simulation.restart(absent_member)
    simulation.run_for(10)
    acknowledgements = change_input(session, session.market.get_submission(MEMBER))
    simulation.run_for(10)
    assert acknowledgements


@parametrize_trigger("absent_members", [], [MEMBER], "a member that is not expelled may have the outcome")
def test_session_that_an_upgrade_interrupted_ends_although_a_member_never_returns(absent_members):
    session = create_stored_session(create_simulation())
    store_released_close(session, version=2, locked_members=MEMBERS)
    for member in MEMBERS:
        if member not in absent_members:
            session.simulation.restart(member)
    assert wait_for_status(session, timeout_seconds=600).is_final


@parametrize_trigger("is_summary_lost", False, True, "no member has a record of the earlier chain's results")
def test_member_counts_once_for_a_period_after_an_amendment(is_summary_lost):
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
                key: disk[key] for key in disk if SUMMARY_PREFIX not in key and OUTCOME_PREFIX not in key
            }
    for member in MEMBERS:
        network.restart(member)
    network.wait_for_version(2)
    assert network.finish_session(submit_again(network, "1")) == MEMBERS[6:]
