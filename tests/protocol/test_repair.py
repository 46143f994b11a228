"""A member that restarts with a damaged record loses only that record, and never deals or votes twice."""

from contextlib import nullcontext

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.core.frames import OutcomeReply, encode
from peermean.store_keys import RESTORED_KEY
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import wait_for_manifest
from tests.protocol.frame_support import decode_frame

MEMBER_COUNT = 12
MEMBER = 5
MEMBERS = range(MEMBER_COUNT)


@pytest.fixture
def simulation():
    return Simulation(MEMBER_COUNT, seed=1)


def restart_with_damage(simulation, prefix):
    simulation.crash(MEMBER)
    disk = simulation.nodes[MEMBER].disk
    keys = [key for key in disk if key.startswith(prefix)]
    assert keys
    disk.update(dict.fromkeys(keys, DAMAGED_VALUE))
    simulation.restart(MEMBER)


def get_status(session):
    return session.simulation.nodes[MEMBER].engine.owner.get_status(session.id)


def finish_session(session):
    session.close()
    return session.wait_for_result(MEMBERS)


def test_damaged_outcome_is_fetched_again_and_another_sessions_outcome_is_rejected(simulation):
    session, other_session = FreightSession(simulation, 0), FreightSession(simulation, 1)
    result = finish_session(session)
    finish_session(other_session)
    node, transmit = simulation.nodes[MEMBER], simulation.transmit
    substitutes = 2 * [node.engine.owner.get_outcome(other_session.id)]

    def substitute_outcome(source, destination, data):
        if isinstance(frame := decode_frame(data), OutcomeReply) and substitutes:
            data = encode(OutcomeReply(frame.result_id, substitutes.pop()))
        transmit(source, destination, data)

    simulation.transmit = substitute_outcome
    restart_with_damage(simulation, f"outcome/{session.id}")
    with pytest.raises(UnavailableError, match="being fetched"):
        node.engine.owner.get_outcome(session.id)
    simulation.run_until(lambda: node.disk[f"outcome/{session.id}"] != DAMAGED_VALUE)
    assert not substitutes
    assert simulation.get_result(MEMBER, session.id) == result


@pytest.mark.parametrize("is_resubmitted", [False, True])
def test_damaged_submission_still_counts_and_keeps_its_lock(simulation, is_resubmitted):
    session, intact_session = (FreightSession(simulation, number, dense=True) for number in range(2))
    same_period = FreightSession(simulation, 0, lane_count=7, submitters=())
    restart_with_damage(simulation, f"submission/{session.id}")
    for _ in range(2):
        simulation.run_for(1)
        assert get_status(session).input_state != "none"
        assert (get_status(intact_session).has_input, get_status(intact_session).reason) == (True, None)
        simulation.restart(MEMBER)
    with pytest.raises(ConflictError, match="already have a submission"):
        simulation.submit(MEMBER, same_period.id, same_period.market.get_submission(MEMBER))
    if is_resubmitted:
        simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
        assert (get_status(session).has_input, get_status(session).reason) == (True, None)
    for item in (session, intact_session):
        assert MEMBER in item.list_counted(finish_session(item))


def test_damaged_lock_refuses_submissions_that_it_might_have_refused(simulation):
    session = FreightSession(simulation, dense=True)
    finish_session(session)
    next_session = FreightSession(simulation, 1, submitters=())
    restart_with_damage(simulation, "lock/summary/")
    with pytest.raises(ConflictError, match="a lock is damaged"):
        simulation.submit(MEMBER, next_session.id, next_session.market.get_submission(MEMBER))


@pytest.mark.parametrize(("is_salvaged", "is_finished"), [(True, False), (True, True), (False, False)])
def test_only_a_salvaged_log_drops_a_lost_summary_and_only_of_an_unfinished_session(
    simulation, is_salvaged, is_finished
):
    session = FreightSession(simulation, dense=True)
    if is_finished:
        finish_session(session)
    next_session = FreightSession(simulation, 1, submitters=())
    simulation.crash(MEMBER)
    if is_salvaged:
        simulation.nodes[MEMBER].disk[RESTORED_KEY] = b"1"
    restart_with_damage(simulation, "lock/summary/")
    simulation.run_for(5)
    is_dropped = is_salvaged and not is_finished
    with nullcontext() if is_dropped else pytest.raises(ConflictError, match="a lock is damaged"):
        simulation.submit(MEMBER, next_session.id, next_session.market.get_submission(MEMBER))
    assert get_status(next_session).has_input == is_dropped


@pytest.mark.parametrize("prefix", ["scratch/", "witness/own", "announcement/"])
def test_damage_during_a_session_causes_no_second_vote_and_loses_no_input(simulation, prefix):
    history = History(simulation.roster, {})
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    open_session, session = (FreightSession(simulation, number, dense=True) for number in range(2))
    session.close()
    wait_for_manifest(session)
    lock_keys = simulation.nodes[MEMBER].host.list_keys("lock/")
    restart_with_damage(simulation, prefix)
    assert simulation.nodes[MEMBER].host.list_keys("lock/") == lock_keys
    session.wait_for_result(MEMBERS)
    assert MEMBER in open_session.list_counted(finish_session(open_session))
    assert find_violations(history) == []
