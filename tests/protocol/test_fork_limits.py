"""An organizer's forks and unfinished sessions stall no session of another organizer."""

import pytest

from peermean.protocol.core.frames import Close, ForkRequest
from peermean.protocol.sessions.announcement import decode_announcement, sign_close
from peermean.protocol.sessions.registry import MAX_FORKED_SESSIONS, MAX_UNFINISHED_SESSIONS
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.frame_support import decode_frame
from tests.protocol.transfer_support import create_announcement_reply, create_spec, inject_frames

CHEATERS = (1, 2)
MEMBERS = [member for member in range(12) if member not in CHEATERS]
HALVES = (MEMBERS[::2], MEMBERS[1::2])
MAX_FORK_PAIR_COUNT = MAX_FORKED_SESSIONS // 2


@pytest.fixture
def simulation():
    """The test sends the cheating organizers' frames, and their nodes are down."""
    simulation = Simulation(12, seed=1, organizer_count=3)
    simulation.run_for(5)
    simulation.run_until(lambda: all(node.engine.owner.is_ready for node in simulation.nodes))
    for member in CHEATERS:
        simulation.crash(member)
    return simulation


def send_announcement(simulation, organizer, sequence, members, variant=""):
    reply = create_announcement_reply(simulation, sequence, create_spec(f"{sequence} {variant}"), organizer)
    for member in members:
        inject_frames(simulation, organizer, member, reply)
    return decode_announcement(reply.announcements[0]).compute_session_id(simulation.roster)


def send_close(simulation, organizer, session_id, is_cancellation=False):
    close = sign_close(simulation.identities[organizer], Close(session_id, is_cancellation))
    for member in MEMBERS:
        inject_frames(simulation, organizer, member, close)


def send_fork_pairs(simulation, organizer, sequences):
    for sequence in sequences:
        for variant in "ab":
            send_announcement(simulation, organizer, sequence, MEMBERS, variant)


def cancel_fork(simulation, organizer, members):
    """Fork sequence number 0, and cancel the session that `members` receive second."""
    send_announcement(simulation, organizer, 0, members, "open")
    cancelled_id = send_announcement(simulation, organizer, 0, MEMBERS, "cancelled")
    send_announcement(simulation, organizer, 0, MEMBERS, "open")
    send_close(simulation, organizer, cancelled_id, is_cancellation=True)
    simulation.wait_until_final(cancelled_id.hex(), MEMBERS)


def fill_session_limit(simulation, organizer, first_sequence=1):
    """Announce as many sessions as any member admits."""
    for sequence in range(first_sequence, MAX_UNFINISHED_SESSIONS + MAX_FORKED_SESSIONS):
        send_announcement(simulation, organizer, sequence, MEMBERS)


def assert_honest_session_counts_everybody(simulation):
    session = FreightSession(simulation, dense=True)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS, 300)) == MEMBERS


def test_cancelled_fork_leaves_every_member_the_same_session_limit(simulation):
    cancel_fork(simulation, 1, HALVES[0])
    fill_session_limit(simulation, 1)
    simulation.run_for(20)
    assert len({len(simulation.nodes[member].engine.owner.list_sessions()) for member in MEMBERS}) == 1


@pytest.mark.parametrize("fork_pair_count", [0, MAX_FORK_PAIR_COUNT])
def test_restarted_member_is_ready_after_a_cancelled_fork(simulation, fork_pair_count):
    member = MEMBERS[3]
    cancel_fork(simulation, 1, [member])
    send_fork_pairs(simulation, 1, range(1, fork_pair_count))
    fill_session_limit(simulation, 1, max(fork_pair_count, 1))
    simulation.run_for(5)
    simulation.restart(member)
    assert_honest_session_counts_everybody(simulation)


def test_two_organizers_cannot_split_the_members_between_closed_sessions(simulation):
    """Each half would lag on one organizer, and so never fetch the other half's forks."""
    for organizer, half in zip(CHEATERS, HALVES, strict=True):
        cancel_fork(simulation, organizer, half)
    stop_dropping = simulation.drop_frames(lambda *_: True)
    session_ids = [send_announcement(simulation, 1, 1, half, index) for index, half in enumerate(HALVES)]
    fill_session_limit(simulation, 1, 2)
    fill_session_limit(simulation, 2)
    simulation.run_for(1)
    stop_dropping()
    simulation.run_for(5)
    for session_id in session_ids:
        send_close(simulation, 1, session_id)
    assert_honest_session_counts_everybody(simulation)


def test_member_at_the_session_limit_fetches_the_forks_of_neighbors_that_are_ahead(simulation):
    member, *others = MEMBERS
    send_announcement(simulation, 1, 0, MEMBERS)
    fork_id = send_announcement(simulation, 1, 0, others, "fork")
    stop_dropping = simulation.drop_frames(lambda _, destination, __: destination == member)
    fill_session_limit(simulation, 1)
    simulation.run_for(1)
    stop_dropping()
    simulation.run_for(30)
    assert simulation.get_status(member, fork_id.hex()) == "open"


def test_members_stop_requesting_forks_beyond_the_limit(simulation):
    send_fork_pairs(simulation, 1, range(MAX_FORK_PAIR_COUNT))
    for sequence in range(MAX_FORK_PAIR_COUNT, MAX_FORK_PAIR_COUNT + 20):
        for member in MEMBERS:
            send_close(simulation, 1, send_announcement(simulation, 1, sequence, [member], member))
    simulation.run_for(60)
    frame_types = set()
    simulation.frame_listeners.append(lambda _, __, data: frame_types.add(type(decode_frame(data))))
    assert_honest_session_counts_everybody(simulation)
    assert ForkRequest not in frame_types


def close_session_at_fork_count(simulation, fork_pair_count):
    """Return the status of a session that organizer 1 announces and closes after that many forks."""
    send_fork_pairs(simulation, 1, range(fork_pair_count))
    session_id = send_announcement(simulation, 1, fork_pair_count, MEMBERS)
    send_close(simulation, 1, session_id)
    simulation.run_for(30)
    return simulation.nodes[0].engine.owner.get_status(session_id.hex())


def test_session_of_an_organizer_at_the_fork_limit_says_why_it_waits(simulation):
    status = close_session_at_fork_count(simulation, MAX_FORK_PAIR_COUNT)
    assert status.status == "delayed"
    assert "amend the roster" in status.reason
    assert_honest_session_counts_everybody(simulation)


@parametrize_trigger("fork_pair_count", 63, 64, "no proposer names a session of that organizer")
def test_session_of_a_forking_organizer_ends(simulation, fork_pair_count):
    assert close_session_at_fork_count(simulation, fork_pair_count).is_final
