"""A session is refused if, and only if, it has too few inputs. It first waits 60 s for absent submitters."""

from functools import partial

import pytest

from peermean.membership.policy import Policy
from peermean.protocol.chain.slot import Slot
from peermean.protocol.engine.engine import Engine
from peermean.testing import simulator
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    create_simulation,
    pause_member,
    wait_for_exclusions,
    wait_for_status,
)

pytestmark = pytest.mark.dealing_only

SUBMITTERS = range(1, 6)
"""Exactly `minimum_inputs` members."""


@pytest.mark.parametrize("has_restart", [False, True])
def test_session_waits_60_seconds_for_an_absent_submitter(has_restart):
    simulation, idle_member = create_simulation(10), 7
    session = FreightSession(simulation, submitters=SUBMITTERS)
    other_sessions = [FreightSession(simulation, number) for number in range(1, 12)]
    pause_member(simulation, SUBMITTERS[-1], 52)
    session.close()
    simulation.run_for(8)
    for index, other_session in enumerate(other_sessions):  # Each member is the proposer once.
        other_session.close()
        wait_for_exclusions(other_session)
        if has_restart and index == 0:
            simulation.run_for(1.5)
            simulation.restart(idle_member)
            simulation.run_for(1)
    assert wait_for_status(session).status == "done"


def test_voters_reject_a_refusal_before_60_seconds(monkeypatch):
    """Every proposer skips the delay between attempts, and every coordinator the wait for inputs."""
    monkeypatch.setattr("peermean.protocol.chain.queue.MAX_DEFERRAL_SECONDS", 0.5)
    monkeypatch.setattr(
        "peermean.protocol.chain.grace.GracePeriod.should_await_inputs", lambda *_: False, raising=False
    )
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=SUBMITTERS)
    pause_member(simulation, SUBMITTERS[-1], 45)
    session.close()
    assert wait_for_status(session).status == "done"


@pytest.mark.parametrize("role", ["honest", "ignores_minimum"])
@pytest.mark.parametrize("return_seconds", [30, None])
def test_quorum_below_minimum_inputs_opens_nothing(monkeypatch, role, return_seconds):
    """Ten of 12 members are live, which is a quorum, but `minimum_inputs` is 11."""

    class PermissiveSlot(Slot):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self.rules.get_min_input_count = lambda _: 1

    monkeypatch.setattr(simulator, "Policy", partial(Policy, minimum_inputs=11))
    monkeypatch.setattr(simulator, "create_members", simulator.create_members.__wrapped__)  # No cache.
    coordinator = get_slot_leader(simulator.create_members(12, 8, 0)[1], 0, "manifest")
    cheaters = {coordinator: type("PermissiveEngine", (Engine,), {"slot_class": PermissiveSlot})}
    simulation = create_simulation(12, cheaters={} if role == "honest" else cheaters)
    session = FreightSession(simulation)
    observer, *absent_members = [member for member in range(1, 12) if member != coordinator][:3]
    for member in absent_members:
        simulation.crash(member)
        if return_seconds:
            simulation.call_later(return_seconds, partial(simulation.restart, member))
    session.close()
    status = wait_for_status(session, observer, timeout_seconds=150)
    if return_seconds:
        assert len(session.wait_for_result([observer]).counted) == 12
    else:
        assert (status.status, status.reason[:37]) == ("refused", "too few inputs: 10 of the required 11")


@pytest.mark.parametrize("fault", ["pause", "restart"])
@pytest.mark.parametrize("return_seconds", [220, None])
def test_session_with_enough_inputs_waits_240_seconds_under_every_coordinator(fault, return_seconds):
    """The first absent submitter skips the decisions that count the second, and later coordinates."""
    simulation, first_member, second_member = create_simulation(9), *SUBMITTERS[-2:]
    session = FreightSession(simulation, submitters=SUBMITTERS)
    if fault == "pause":
        pause_member(simulation, first_member, 45)
    else:
        simulation.crash(first_member)
        simulation.call_later(45, partial(simulation.restart, first_member))
    session.close()
    simulation.call_later(15, partial(simulation.crash, second_member))
    assert wait_for_status(session, timeout_seconds=220).status == "delayed"
    if return_seconds:
        simulation.restart(second_member)
    assert wait_for_status(session, timeout_seconds=120).status == ("done" if return_seconds else "refused")


def test_voters_reject_a_refusal_before_240_seconds_if_the_attempts_had_enough_inputs(monkeypatch):
    monkeypatch.setattr("peermean.protocol.chain.grace.GracePeriod.should_await_inputs", lambda *_: False)
    simulation = create_simulation(9)
    session = FreightSession(simulation, submitters=SUBMITTERS)
    pause_member(simulation, SUBMITTERS[-2], 20)
    session.close()
    simulation.run_for(15)
    pause_member(simulation, SUBMITTERS[-1], 150)
    assert wait_for_status(session, timeout_seconds=250).status == "done"
