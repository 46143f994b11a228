"""The limits on a superseded roster version, on a simulated engine."""

import contextlib

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.membership.policy import update_session_policy
from peermean.membership.roster import Roster
from peermean.node.runtime.roster_transition import TRANSITION_SECONDS, RosterTransition
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

OBSERVER = 5
CLOCK_ERROR_SECONDS = 30 * 86_400


def amend_roster(roster, change):
    """Return an unsigned successor, of which a transition reads only the members and the policy."""
    members, policy = list(roster.members), roster.policy
    organizer, other_name = members[0], members[1].name
    if change == "remove organizer":
        members, policy = members[1:], replace(policy, organizers=(other_name,))
    elif change == "demote organizer":
        policy = replace(policy, organizers=(other_name,))
    elif change == "replace key":
        members[0] = Identity.generate(organizer.name).describe_member(organizer.address)
    elif change == "remove member":
        del members[roster.neighbors[OBSERVER][-1]]
    elif change == "raise threshold":
        policy = replace(policy, contributor_threshold=6)
    else:
        policy = replace(policy, sessions=update_session_policy(policy.session_policy, [change]))
    draft = replace(roster.draft, version=2, members=tuple(members), policy=policy)
    return Roster(replace(roster.document, draft=draft))


class Scenario:
    """A session is announced `delay_seconds` after the observer has installed the successor."""

    def __init__(self, change, delay_seconds):
        self.simulation = Simulation(10, seed=1)
        self.session = FreightSession(self.simulation)
        self.engine = self.simulation.nodes[OBSERVER].engine
        self.record = self.engine.lifecycle.registry.unfinished[bytes.fromhex(self.session.id)]
        self.simulation.run_for(5)
        self.latest_roster = amend_roster(self.simulation.roster, change)
        installed_at = self.record.announced_at - delay_seconds
        self.transition = RosterTransition(self.engine, self.latest_roster, installed_at)

    def accepts_input(self, is_standing):
        with contextlib.suppress(ConflictError):
            self.transition.check_input_allowed(self.session.id, is_standing)
            return True
        return False

    def advance_wall_clock(self, monkeypatch, seconds):
        host = self.engine.services.host
        unix_seconds = host.get_unix_seconds() + seconds
        monkeypatch.setattr(type(host), "get_unix_seconds", lambda _: unix_seconds)


@pytest.mark.parametrize(
    ("change", "delay_seconds", "accepts_manual", "accepts_standing", "admits_removed"),
    [
        ("remove organizer", -1, False, False, True),
        ("remove organizer", 1, False, False, False),
        ("demote organizer", -1, True, True, True),
        ("demote organizer", 1, False, False, False),
        ("replace key", -1, True, True, True),
        ("replace key", 1, False, False, False),
        ("remove member", -1, True, True, True),
        ("remove member", 1, True, False, True),
        ("remove member", TRANSITION_SECONDS + 1, False, False, False),
        ("raise threshold", -1, False, False, True),
        ("persistent_noise=0.05", 1, False, False, True),
        ("min_period_hours=1", 1, False, False, True),
        ("exposure_budget=59", 1, False, False, True),
        ("min_range_share=1", -1, False, False, True),
        ("exposure_budget=61", 1, True, True, True),
    ],
)
def test_input_and_admission(change, delay_seconds, accepts_manual, accepts_standing, admits_removed):
    scenario = Scenario(change, delay_seconds)
    assert (scenario.accepts_input(False), scenario.accepts_input(True)) == (accepts_manual, accepts_standing)
    assert scenario.transition.update_state() == admits_removed


@pytest.mark.parametrize(
    ("change", "is_admitted", "stays_admitted"),
    [("remove organizer", False, False), ("remove organizer", True, True), ("remove member", False, True)],
)
def test_removed_organizer_keeps_a_version_open_only_with_an_admitted_session(
    monkeypatch, change, is_admitted, stays_admitted
):
    scenario = Scenario(change, delay_seconds=-1)
    if not is_admitted:
        scenario.engine.chain.sessions.states.clear()
    assert scenario.transition.update_state()
    scenario.advance_wall_clock(monkeypatch, TRANSITION_SECONDS)
    # The roster file has been copied, so its time is new.
    now_seconds = scenario.engine.services.host.get_unix_seconds()
    assert (
        RosterTransition(scenario.engine, scenario.latest_roster, now_seconds).update_state()
        == stays_admitted
    )


@pytest.mark.parametrize("does_return", [True, False])
def test_removed_neighbor_is_admitted_until_it_has_the_outcome_or_the_time_is_up(monkeypatch, does_return):
    scenario = Scenario("remove member", delay_seconds=-1)
    simulation, transition = scenario.simulation, scenario.transition
    removed = simulation.roster.neighbors[OBSERVER][-1]
    assert transition.update_state()
    simulation.crash(removed)
    scenario.session.close()
    scenario.session.wait_for_result([OBSERVER])
    assert not transition.update_state()
    assert list(transition.list_lagging_neighbors()) == [simulation.roster.members[removed].name]
    if does_return:
        simulation.restart(removed)
        simulation.run_for(30)
    else:
        scenario.advance_wall_clock(monkeypatch, TRANSITION_SECONDS)
    assert list(transition.list_lagging_neighbors()) == []


@pytest.mark.parametrize("change", ["replace key", "demote organizer", "remove organizer"])
def test_only_an_organizer_of_the_newest_version_is_asked_to_endorse_a_late_session(change):
    scenario = Scenario(change, delay_seconds=1)
    expected = scenario.simulation.roster.members[0].name if change == "replace key" else None
    assert scenario.transition.find_endorser(scenario.session.id) == expected


@pytest.mark.parametrize(
    ("index", "is_fetched", "expected"), [(0, False, True), (0, True, False), (OBSERVER, False, False)]
)
def test_member_endorses_only_a_session_that_its_owner_has_announced(index, is_fetched, expected):
    scenario = Scenario("replace key", delay_seconds=0)
    simulation = scenario.simulation
    replace_disk(simulation, index, {} if is_fetched else simulation.nodes[index].disk)
    simulation.run_until(lambda: simulation.get_status(index, scenario.session.id) == "open")
    simulation.run_for(5)
    engine = simulation.nodes[index].engine
    transition = RosterTransition(engine, scenario.latest_roster, engine.services.host.get_unix_seconds())
    assert transition.can_endorse(scenario.session.id) == expected


@pytest.mark.parametrize("later_change", [None, "replace key", "demote organizer"])
def test_endorsement_survives_a_restart_while_its_key_is_authorized(later_change):
    scenario = Scenario("replace key", delay_seconds=1)
    simulation, roster = scenario.simulation, scenario.latest_roster
    scenario.transition.record_endorsement(scenario.session.id)
    scenario.transition.update_state()
    scenario.engine.services.host.call_when_durable(lambda: None)
    simulation.run_for(1)
    simulation.restart(OBSERVER)
    roster = amend_roster(roster, later_change) if later_change else roster
    scenario.transition = RosterTransition(simulation.nodes[OBSERVER].engine, roster, 0)
    assert scenario.accepts_input(is_standing=False) == (later_change is None)


@pytest.mark.parametrize("delay_seconds", [-1, 1])
def test_start_with_a_slow_clock_has_no_lasting_effect(monkeypatch, delay_seconds):
    scenario = Scenario("remove member", delay_seconds)
    for offset_seconds in (-CLOCK_ERROR_SECONDS, CLOCK_ERROR_SECONDS):
        scenario.advance_wall_clock(monkeypatch, offset_seconds)
        scenario.transition = RosterTransition(scenario.engine, scenario.latest_roster, 0)
        assert not scenario.transition.has_ended
    assert (scenario.accepts_input(False), scenario.accepts_input(True)) == (True, delay_seconds < 0)
    assert scenario.transition.update_state()


def announce_with_clock_error(simulation, monkeypatch, offset_seconds):
    host = simulation.nodes[OBSERVER].engine.services.host
    get_unix_seconds = type(host).get_unix_seconds
    with monkeypatch.context() as patch:
        patch.setattr(
            type(host),
            "get_unix_seconds",
            lambda self: get_unix_seconds(self) + offset_seconds * (self is host),
        )
        return FreightSession(simulation)


def test_fast_clock_at_the_announcement_makes_no_session_late(monkeypatch):
    simulation = Simulation(10, seed=1)
    session = announce_with_clock_error(simulation, monkeypatch, CLOCK_ERROR_SECONDS)
    engine, roster = simulation.nodes[OBSERVER].engine, amend_roster(simulation.roster, "remove member")
    now_seconds = engine.services.host.get_unix_seconds()
    transition = RosterTransition(engine, roster, now_seconds, has_run_successor=False)
    transition.check_input_allowed(session.id, is_standing=True)
    assert transition.update_state()


@pytest.mark.parametrize("offset_seconds", [-CLOCK_ERROR_SECONDS, CLOCK_ERROR_SECONDS])
@pytest.mark.parametrize("age_seconds", [0, TRANSITION_SECONDS])
def test_clock_error_at_a_late_announcement_changes_no_restriction(monkeypatch, offset_seconds, age_seconds):
    simulation = Simulation(10, seed=1)
    engine, roster = simulation.nodes[OBSERVER].engine, amend_roster(simulation.roster, "remove member")
    transition = RosterTransition(engine, roster, engine.services.host.get_unix_seconds() - age_seconds)
    session = announce_with_clock_error(simulation, monkeypatch, offset_seconds)
    with pytest.raises(ConflictError, match="announce it again" if age_seconds else "submit yourself"):
        transition.check_input_allowed(session.id, is_standing=True)
    assert transition.update_state() == (age_seconds == 0)


def test_transition_ends_on_time_after_an_installation_with_a_fast_clock(monkeypatch):
    scenario = Scenario("remove organizer", delay_seconds=-1)
    scenario.engine.chain.sessions.states.clear()  # An admitted session would need the members until its end.
    scenario.advance_wall_clock(monkeypatch, -CLOCK_ERROR_SECONDS)
    assert scenario.transition.update_state()
    scenario.advance_wall_clock(monkeypatch, TRANSITION_SECONDS)
    assert not RosterTransition(scenario.engine, scenario.latest_roster, 0).update_state()
