"""Only the coordinator's deadline excludes a live submitter."""

import pytest

from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.resources import TIME_SLICE_SECONDS, CostModel, Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    MEMBER,
    create_simulation,
    get_status,
    parametrize_trigger,
    wait_for_exclusions,
)
from tests.protocol.agreement_harness import Network
from tests.protocol.chain_support import filter_frames
from tests.protocol.test_omissions import create_omitting_agreement, list_followers

pytestmark = pytest.mark.dealing_only


@parametrize_trigger("victim_count", 0, 3, "too few voters object to the omission of 3 of 64 members")
def test_cheating_coordinator_cannot_omit_live_members(victim_count):
    network = Network(64)
    victims = list_followers(network)[:victim_count]
    network.classes = {network.get_leader(0): create_omitting_agreement(victims)}
    assert network.start().run_to_decision().get_exclusions() == {}


@parametrize_trigger("fast_count", 1, 2, "a proposal and 4 clocks of a neighborhood close the session")
def test_two_cheaters_and_fast_clocks_close_no_session(fast_count):
    """Both cheaters report the deadline as past, and one proposes the session without a majority."""
    simulation = create_simulation(9)
    proposer = get_slot_leader(simulation.roster, 0, "composition")
    correct_member, *other_members = [member for member in range(9) if member != proposer]
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    simulation.nodes[proposer].engine.lifecycle._deadlines.is_due = lambda _: True
    for member in (proposer, *other_members[: 1 + fast_count]):
        simulation.nodes[member].clock_skew_seconds = 3600
    simulation.run_for(10)
    assert get_status(session, correct_member).status == "open"


@parametrize_trigger("is_report_lost", False, True, "a lost report looks like one that was ignored")
def test_lost_frames_cause_no_observation_of_an_honest_coordinator(monkeypatch, is_report_lost):
    """The certificate of one entry reaches a single neighbor."""
    simulation = create_simulation(24)
    coordinator = get_slot_leader(simulation.roster, 0, "manifest")
    member = max(set(range(24)) - {coordinator})
    neighbor = max(set(simulation.roster.neighbors[member]) - {coordinator})

    def is_dropped(source, destination, name, _):
        if source == member:
            return name in ("EntryCertified", "Report", "CertificateSet") and destination != neighbor
        return is_report_lost and (source, name) == (neighbor, "Report")

    session = FreightSession(simulation)
    filter_frames(simulation, monkeypatch, is_dropped)
    session.close()
    wait_for_exclusions(session, neighbor)
    simulation.run_for(2)
    assert get_status(session, neighbor).observations == []


@parametrize_trigger("process_count", 2, 40, "a member on a saturated host misses the coordinator's deadline")
def test_member_on_a_saturated_host_is_counted(process_count):
    """The member shares one core with `process_count` processes that are always runnable."""
    simulation = create_simulation(resources=Resources(CostModel(measured_factor=0, step_seconds=0.001)))
    session = FreightSession(simulation)
    simulation.run_for(5)
    for _ in range(process_count):
        simulation.nodes[MEMBER].machine.wake_member(lambda: TIME_SLICE_SECONDS)
    session.close()
    assert MEMBER not in wait_for_exclusions(session)


@parametrize_trigger("absent_count", 4, 7, "no parent of an outbound-only member has 5 reachable holders")
def test_outbound_only_member_is_counted_with_a_quarter_absent(absent_count):
    simulation = create_simulation(28, roster_seed=3, resources=Resources(outbound_only_share=0.25))
    session = FreightSession(simulation)
    for member in [9, 15, 16, 17, 18, 19, 20][:absent_count]:
        simulation.crash(member)
    simulation.run_for(6)
    session.close()
    assert 26 not in wait_for_exclusions(session)
