"""A slot or a result run that lacks a quorum for long accuses nobody, and retains a bounded set of frames."""

from collections import Counter
from itertools import combinations

import pytest

from peermean.protocol.consensus import views
from peermean.protocol.consensus.replica import GENERATION_VIEW_COUNT
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.frames import Poll, encode
from peermean.protocol.delivery import gossip
from peermean.protocol.instance.certification import Certification
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import describe_frame

QUOTA_DIVISOR = 64
"""The real quotas last for 7 to 10 hours, which would take minutes to simulate."""


@pytest.fixture
def network():
    network = CheckedNetwork(12, seed=1)
    network.simulation.run_for(5)
    return network


@pytest.fixture
def live_members(network):
    """Less than a quorum, whose views continue: a view's timer needs 5 running neighbors."""
    neighbors = network.roster.neighbors
    return max(
        ({0, *others} for others in combinations(range(1, 12), 6)),
        key=lambda members: sum(len(members.intersection(neighbors[member])) >= 5 for member in members),
    )


@pytest.fixture
def short_views(monkeypatch):
    monkeypatch.setattr(views, "MAX_BACKOFF_FACTOR", 1)


def crash_others(network, live_members):
    for member in set(network.members) - live_members:
        network.simulation.crash(member)


def restart_others(network, live_members):
    for member in set(network.members) - live_members:
        network.simulation.restart(member)


def get_consensus(network, member=0):
    return network.get_engine(member).chain.head.agreement.consensus


def run_generations(network, generation_count):
    clock = get_consensus(network).clock
    end_view = clock.view + generation_count * GENERATION_VIEW_COUNT
    network.simulation.run_until(lambda: clock.view >= end_view, timeout_seconds=600, step_seconds=0.5)


def check_result(network, session_id, live_members):
    network.commit_inputs(session_id, live_members)
    network.close_session(session_id)
    assert set(network.wait_for_result(session_id)) == live_members
    assert not [
        item for member in live_members for item in network.get_status(member, session_id).observations
    ]


@pytest.mark.parametrize("outage_seconds", [10, 300])
def test_long_outage_gets_no_honest_member_accused(monkeypatch, network, live_members, outage_seconds):
    for name in ("MAX_DIGESTS_PER_PEER", "MAX_DIGESTS_PER_TWO_HOP_PEER"):
        monkeypatch.setattr(gossip, name, getattr(gossip, name) // QUOTA_DIVISOR)
    crash_others(network, live_members)
    session_id = network.announce_session()
    network.simulation.run_for(outage_seconds)
    restart_others(network, live_members)
    network.simulation.run_for(40)
    check_result(network, session_id, live_members)


def test_slot_retains_no_more_frames_after_a_longer_outage(network, live_members, short_views):
    crash_others(network, live_members)
    session_id, frame_counts = network.announce_session(), []
    for generation_count in (2, 4):
        run_generations(network, generation_count)
        contexts = [network.get_engine(member).chain.head.context for member in live_members]
        frame_counts.append(
            (
                sum(len(context.outbox._retained) for context in contexts),
                sum(len(frames) for context in contexts for frames in context.outbox._unsent.values()),
                sum(len(context.broadcaster._forwarded_frames) for context in contexts),
            )
        )
    # The outage is three times as long at the second count.
    assert all(second < 1.5 * first for first, second in zip(*frame_counts, strict=True))
    restart_others(network, live_members)
    check_result(network, session_id, live_members)


def test_returning_member_gets_a_lock_from_before_the_outage(monkeypatch, network, live_members, short_views):
    simulation, absent_member = network.simulation, min(set(network.members) - live_members)
    simulation.crash(absent_member)
    with monkeypatch.context() as patch:
        patch.setattr(Voter, "vote_to_commit", lambda _: None)
        session_id = network.announce_session()
        simulation.run_until(lambda: get_consensus(network).voter.lock)
        crash_others(network, live_members)
    lock = get_consensus(network).voter.lock
    run_generations(network, 3)
    # A later proposal would carry the certificate too.
    stop_dropping = simulation.drop_frames(
        lambda _, receiver, data: receiver == absent_member and describe_frame(data).type_name == "Proposal"
    )
    simulation.restart(absent_member)
    simulation.run_for(5)
    assert get_consensus(network, absent_member).voter.lock == lock
    stop_dropping()
    restart_others(network, live_members | {absent_member})
    check_result(network, session_id, live_members)


def test_result_run_without_a_quorum_stops_voting_and_ends_after_the_outage(
    monkeypatch, network, live_members
):
    simulation, session_id, start = network.simulation, network.open_session(), Certification.start
    frame_counts = Counter()

    def start_on_live_members(self, *arguments):
        if self.context.own_index in live_members:
            start(self, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(Certification, "start", start_on_live_members)
        network.close_session(session_id)
        simulation.run_for(5)
        crash_others(network, live_members)
    simulation.run_for(25)
    simulation.frame_listeners.append(
        lambda *frame: frame_counts.update([describe_frame(frame[2]).type_name])
    )
    simulation.run_for(25)
    assert not network.get_status(0, session_id).is_final
    assert frame_counts["Vote"] == 0
    # A collector that restarts after its idle link has closed causes no link loss, and only polls again.
    voter, collector = next(
        pair for pair in combinations(live_members, 2) if pair[1] not in network.roster.neighbors[pair[0]]
    )
    node = simulation.nodes[voter]
    [run] = [run for slot in node.engine.chain.slots.values() for run in slot.runs]
    poll = encode(Poll(run.context.instance_id))
    node.execute(node.host, lambda: node.engine.receive_frames(collector, [poll]))
    assert frame_counts["Vote"] == 1
    restart_others(network, live_members)
    assert network.wait_for_result(session_id) == list(network.members)
