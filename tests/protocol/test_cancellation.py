"""A session is either cancelled everywhere with nothing opened, or done everywhere."""

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, ForbiddenError
from peermean.protocol.chain.refusals import CANCELLATION_REASON
from peermean.protocol.chain.values import Agenda
from peermean.protocol.core.frames import Close
from peermean.protocol.sessions.announcement import sign_close
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import deliver_frames, get_coordinator, record_openings

MEMBERS = range(12)


@pytest.fixture
def openings(monkeypatch):
    return record_openings(monkeypatch)


def cancel_session(simulation, session):
    node = simulation.nodes[0]
    node.execute(node.host, lambda: node.engine.owner.cancel_session(session.id))


def wait_for_refusal(simulation, session):
    """Return the certified reason, or None for a result, after checking that all members have the same."""
    simulation.wait_until_final(session.id, MEMBERS)
    outcomes = [node.engine.owner.get_outcome(session.id) for node in simulation.nodes]
    first, *others = (verify_outcome(simulation.roster, data).outcome.progress for data in outcomes)
    assert others == [first] * len(others)
    return first.refusal


def sign_cancellation(simulation, session, signer=0):
    unsigned = Close(bytes.fromhex(session.id), is_cancellation=True)
    return sign_close(simulation.nodes[signer].engine.services.identity, unsigned)


def test_cancelled_session_opens_nothing_and_releases_its_locks(openings):
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation)
    with pytest.raises(ForbiddenError, match="can cancel"):
        simulation.nodes[1].engine.owner.cancel_session(session.id)
    simulation.crash(7)
    cancel_session(simulation, session)
    simulation.run_for(5.0)
    simulation.restart(7)
    assert wait_for_refusal(simulation, session) == CANCELLATION_REASON
    assert not openings

    cancelled_id, session.id = session.id, simulation.announce(session.spec)
    assert session.id != cancelled_id
    simulation.run_for(5.0)
    for member in MEMBERS:
        simulation.submit(member, session.id, session.market.get_submission(member))
    session.close()
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)
    with pytest.raises(ConflictError, match="cannot be cancelled"):
        simulation.nodes[0].engine.owner.cancel_session(session.id)


def test_delayed_session_is_cancelled_and_the_rest_of_its_batch_finishes():
    simulation = Simulation(len(MEMBERS), seed=2)
    cancelled, kept = (FreightSession(simulation, number) for number in range(2))
    for member in MEMBERS[6:]:
        simulation.crash(member)
    cancelled.close()
    kept.close()
    simulation.run_until(lambda: simulation.get_status(0, cancelled.id) == "delayed", timeout_seconds=200)
    cancel_session(simulation, cancelled)
    simulation.run_for(5.0)
    for member in MEMBERS[6:]:
        simulation.restart(member)
    assert wait_for_refusal(simulation, cancelled) == CANCELLATION_REASON
    assert len(kept.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_cancellation_that_races_a_close_gives_one_answer(openings):
    """The organizer ignores its own state, and sends the cancellation to a single member."""
    refusals = set()
    for step in range(12):
        openings.clear()
        simulation = Simulation(len(MEMBERS), seed=step)
        session = FreightSession(simulation)
        session.close()
        simulation.run_for(2 * step * simulation.max_delay_seconds)
        deliver_frames(simulation, 1 + step % 11, sign_cancellation(simulation, session))
        refusals.add(refusal := wait_for_refusal(simulation, session))
        assert bool(openings) == (refusal is None)
    assert refusals == {None, CANCELLATION_REASON}


@pytest.mark.parametrize("forgery", [None, "signer", "close", "flag", "repetition", "session"])
def test_coordinator_can_add_only_the_organizers_cancellation(forgery):
    simulation = Simulation(len(MEMBERS), seed=1)
    session, other_session = (FreightSession(simulation, number) for number in range(2))
    valid, close = (
        sign_cancellation(simulation, session),
        sign_close(simulation.identities[0], Close(bytes.fromhex(session.id))),
    )
    cancellations = {
        None: [valid],
        "signer": [sign_cancellation(simulation, session, signer=3)],
        "close": [close],
        "flag": [replace(close, is_cancellation=True)],
        "repetition": [valid, valid],
        "session": [replace(sign_cancellation(simulation, other_session), session_id=valid.session_id)],
    }[forgery]
    agreement = simulation.nodes[get_coordinator(simulation)].engine.chain.head.agreement
    value = agreement.rules.derive_value(agreement.context.own_index, Agenda(cancellations=(valid,)))
    agreement.build_value = lambda: replace(value, agenda=Agenda(cancellations=tuple(cancellations)))
    session.close()
    assert wait_for_refusal(simulation, session) == (None if forgery else CANCELLATION_REASON)


def test_members_that_were_down_learn_the_cancellation_from_their_neighbors(openings):
    simulation = Simulation(len(MEMBERS), seed=3)
    session = FreightSession(simulation)
    for member in MEMBERS[4:]:
        simulation.crash(member)
    session.close()
    simulation.run_for(2.0)
    for member in MEMBERS[1:4]:
        simulation.crash(member)
    simulation.run_for(60.0)
    cancel_session(simulation, session)
    simulation.run_for(60.0)
    for member in MEMBERS[1:]:
        simulation.restart(member)
    assert wait_for_refusal(simulation, session) == CANCELLATION_REASON
    assert not openings
