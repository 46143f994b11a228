"""A member that has lost its disk abstains from the linked prices only if it may have voted on them."""

import msgspec
import pytest

from peermean.protocol.consensus.voter import Voter
from peermean.protocol.instance.price_agreement import PRICES_ROLE
from peermean.protocol.liveness.progress_record import Progress
from peermean.testing.engine_adapter import describe_frame
from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import create_simulation, wait_for_status
from tests.protocol.test_price_solver import MEMBERS, open_linked_session


def close_with_slow_solver(solver_seconds):
    simulation = create_simulation()
    for node in simulation.nodes:
        node.solver_seconds = solver_seconds
    session = open_linked_session(simulation)
    session.close()
    return session


def lose_disks_in_turn(simulation, lost_disk_count):
    for member in range(1, 1 + lost_disk_count):
        simulation.run_for(4)
        replace_disk(simulation, member, {})


def lose_disks_after_price_votes(lost_disk_count):
    """Return the session. No vote on its prices has reached a collector before the last loss."""
    session = close_with_slow_solver(3)
    simulation = session.simulation
    simulation.run_for(2)
    stop_dropping = simulation.drop_frames(lambda _, __, data: describe_frame(data).type_name == "Vote")
    lose_disks_in_turn(simulation, lost_disk_count)
    stop_dropping()
    return session


@pytest.mark.parametrize("lost_disk_count", [4, 5])
def test_linked_prices_are_agreed_after_disks_are_lost_during_the_solve(lost_disk_count):
    session = close_with_slow_solver(60)
    lose_disks_in_turn(session.simulation, lost_disk_count)
    assert wait_for_status(session, timeout_seconds=600).status == "done"
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_member_that_has_lost_a_vote_on_the_prices_casts_no_further_one(monkeypatch):
    voters, send_vote = set(), Voter._send_vote

    def record_voter(voter, *arguments):
        if voter._role.startswith(PRICES_ROLE):
            voters.add(voter._context.own_index)
        send_vote(voter, *arguments)

    monkeypatch.setattr(Voter, "_send_vote", record_voter)
    session = lose_disks_after_price_votes(4)
    assert voters == set(MEMBERS)
    voters.clear()
    assert wait_for_status(session, timeout_seconds=600).status == "done"
    assert voters == set(MEMBERS) - {1, 2, 3, 4}


def test_released_record_covers_the_prices_of_every_joined_slot():
    released_record = msgspec.msgpack.encode((9, None, None, 0, 7, 5, b"epoch", False))
    progress = msgspec.msgpack.decode(released_record, type=Progress)
    assert (progress.priced_slot_number, progress.lost_priced_slot_number) == (7, 5)
