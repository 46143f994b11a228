"""A member that keeps running begins a roster version with 2F + 1 neighbors, and still never votes twice.

Each version is a separate simulation. `start_version` connects them as `EngineSet` does.
"""

import random
from functools import partial
from itertools import pairwise
from unittest.mock import Mock

import pytest

from peermean.protocol.core.frames import (
    WitnessAcknowledgement,
    WitnessAnswer,
    WitnessQuery,
    WitnessStore,
    encode,
)
from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import MEMBER, change_input
from tests.protocol import test_concurrent_copies as copies
from tests.protocol.frame_support import decode_frame
from tests.protocol.test_concurrent_copies import request_vote


def create_versions(member_count=12, seed=1):
    """Return a running version, and its successor, which no member has started."""
    previous, current = Simulation(member_count, seed), Simulation(member_count, seed + 1)
    for member in range(member_count):
        current.crash(member)
    previous.run_for(3)
    return previous, current


def start_version(previous, current, member):
    replace_disk(current, member, GENESIS_RECORDS)
    node, successor = previous.nodes[member], current.nodes[member].engine.services.vote_witnesses
    node.execute(node.host, partial(node.engine.services.vote_witnesses.hand_over, successor))


def run_versions(previous, current, duration_seconds=4):
    previous.run_for(1)
    current.run_for(duration_seconds)


def restrict_witnesses(simulation, cheaters, member=MEMBER):
    """Return the mutable set of honest members that get the queries and records of `member`.

    `cheaters` acknowledge every record, and answer every query as the first.
    """
    transmit, receivers = simulation.transmit, set()

    def transmit_request(source, destination, data):
        frame = decode_frame(data) if source == member else None
        if isinstance(frame, WitnessQuery) and destination in cheaters:
            answer = WitnessAnswer(frame.epoch, b"", frame.group_index, is_first_epoch=True)
            transmit(destination, source, encode(answer))
        elif isinstance(frame, WitnessStore) and destination in cheaters:
            acknowledgement = WitnessAcknowledgement(frame.counter, frame.group_index, frame.epoch)
            transmit(destination, source, encode(acknowledgement))
        elif destination in receivers or not isinstance(frame, WitnessQuery | WitnessStore):
            transmit(source, destination, data)

    simulation.transmit = transmit_request
    return receivers


class RestoredMember:
    """Each process of `MEMBER` starts from a disk without the new version, installs it and tries to vote."""

    def __init__(self, seed=1):
        self.previous, self.current = create_versions(seed=seed)
        neighbors = self.previous.roster.neighbors[MEMBER]
        cheaters, self.honest_neighbors = neighbors[:2], neighbors[2:]
        self.backup = self.copy_disk()
        self.send_vote = Mock()
        self._receivers = [restrict_witnesses(item, cheaters) for item in (self.previous, self.current)]
        for member in set(range(12)) - {MEMBER}:
            start_version(self.previous, self.current, member)

    def copy_disk(self):
        return dict(self.previous.nodes[MEMBER].disk)

    def run_process(self, disk, previous_witnesses, current_witnesses):
        self.current.crash(MEMBER)
        for receivers, members in zip(self._receivers, (previous_witnesses, current_witnesses), strict=True):
            receivers.clear()
            receivers.update(members)
        replace_disk(self.previous, MEMBER, disk)
        self.previous.run_for(5)
        start_version(self.previous, self.current, MEMBER)
        request_vote(self.current.nodes[MEMBER], self.send_vote)
        run_versions(self.previous, self.current, 5)


def test_session_and_correction_complete_in_a_new_version_with_a_quarter_absent():
    previous, current = create_versions()
    for member in previous.roster.neighbors[MEMBER][-3:]:
        previous.crash(member)
    members = previous.list_live_members()
    for member in members:
        start_version(previous, current, member)
    run_versions(previous, current)
    session = FreightSession(current, dense=True)
    current.run_until(change_input(session, session.market.get_submission(MEMBER)).copy)
    session.close()
    assert session.list_counted(session.wait_for_result(members)) == members


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_restored_member_gets_no_second_handover(is_disk_empty):
    member = RestoredMember()
    honest = member.honest_neighbors
    member.run_process(member.backup, honest[:4], honest[:3])
    assert member.send_vote.call_count == 1
    member.run_process({} if is_disk_empty else member.backup, honest[2:], honest[3:])
    member.run_process(member.copy_disk(), honest, honest[3:])
    assert member.send_vote.call_count == 1


def test_disk_that_has_failed_an_earlier_check_gets_no_second_handover():
    member = RestoredMember()
    honest = member.honest_neighbors
    member.run_process(member.backup, honest, honest[:3])
    member.run_process(member.backup, honest, [])
    member.run_process(member.copy_disk(), honest, honest[3:])
    assert member.send_vote.call_count == 1


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_witness_wiped", [False, True])
def test_handover_allows_no_vote_after_that_of_a_process_without_one(seed, is_witness_wiped):
    member = RestoredMember(seed)
    honest = member.honest_neighbors
    stop_dropping = member.current.drop_frames(
        lambda source, destination, data: (
            (source, destination) == (MEMBER, honest[3]) and isinstance(decode_frame(data), WitnessStore)
        )
    )
    member.run_process(member.backup, [], honest[:4])
    member.current.crash(MEMBER)
    stop_dropping()
    assert member.send_vote.call_count == 1
    if is_witness_wiped:
        replace_disk(member.current, honest[3], {})
    member.run_process(member.backup, honest, honest[3:])
    assert member.send_vote.call_count == 1


@pytest.mark.parametrize("seed", range(10))
def test_processes_with_random_disks_and_witnesses_vote_at_most_once(seed):
    member, generator = RestoredMember(seed), random.Random(seed)
    honest, disks = member.honest_neighbors, [member.backup, member.backup, {}]
    for _ in range(5):
        previous_witnesses = generator.sample(honest, generator.choice([0, 4, 4, 6]))
        current_witnesses = generator.choice([honest[:3], honest[3:], generator.sample(honest, 4)])
        member.run_process(generator.choice(disks), previous_witnesses, current_witnesses)
        disks.append(member.copy_disk())
    assert member.send_vote.call_count <= 1


def test_first_process_votes_without_its_substitutes_and_a_later_one_does_not_repeat_that():
    previous, current = create_versions(copies.MEMBER_COUNT)
    neighbors, send_vote = copies.GROUPS[0], Mock()
    receivers = restrict_witnesses(current, neighbors[:2], copies.MEMBER)
    receivers.update(neighbors[2:5])
    for member in range(copies.MEMBER_COUNT):
        start_version(previous, current, member)
    request_vote(current.nodes[copies.MEMBER], send_vote)
    run_versions(previous, current)
    assert send_vote.call_count == 1
    replace_disk(current, copies.MEMBER, GENESIS_RECORDS)
    receivers.update(range(copies.MEMBER_COUNT))
    receivers.difference_update(neighbors[2:4])
    request_vote(current.nodes[copies.MEMBER], send_vote)
    current.run_for(5)
    assert current.nodes[copies.MEMBER].engine.services.vote_witnesses.can_vote
    assert send_vote.call_count == 1


@pytest.mark.parametrize("member", [copies.MEMBER, copies.WIDE_MEMBER])
@pytest.mark.parametrize("seed", range(4))
def test_running_copies_get_at_most_one_handover(seed, member):
    simulation, generator = Simulation(copies.MEMBER_COUNT, seed), random.Random(seed)
    simulation.run_for(2.5)
    copies.delay_witness_frames(simulation, generator, member)
    copy, successors = copies.create_copy(simulation, member), [Mock(), Mock()]
    copy.start()
    for node, successor in zip((copy, simulation.nodes[member]), successors, strict=True):
        hand_over = partial(node.engine.services.vote_witnesses.hand_over, successor)
        for _ in range(8):
            simulation.call_later(2 * generator.random() ** 2, partial(node.execute, node.host, hand_over))
    simulation.run_for(5)
    assert sum(successor.accept_handover.called for successor in successors) <= 1


@pytest.mark.parametrize("absent_count", [3, 4])
def test_member_that_keeps_running_accepts_submissions_in_a_new_version(absent_count):
    previous, current = create_versions(copies.MEMBER_COUNT)
    for member in copies.GROUPS[0][-absent_count:]:
        previous.crash(member)
    for member in previous.list_live_members():
        start_version(previous, current, member)
    run_versions(previous, current, 10)
    assert current.nodes[copies.MEMBER].engine.owner.accepts_submissions


@pytest.mark.parametrize("interval_seconds", [4, 0])
def test_member_votes_after_two_amendments_with_three_absent_neighbors(interval_seconds):
    first, second = create_versions()
    third, send_vote = create_versions()[1], Mock()
    members = sorted(set(range(12)).difference(first.roster.neighbors[MEMBER][-3:]))
    for member in members:
        start_version(first, second, member)
    if interval_seconds:
        run_versions(first, second, interval_seconds)
    for member in members:
        start_version(second, third, member)
    request_vote(third.nodes[MEMBER], send_vote)
    run_versions(first, second)
    run_versions(second, third)
    assert send_vote.call_count == 1


def test_member_with_four_absent_neighbors_votes_once_after_two_amendments():
    versions = [*create_versions(copies.MEMBER_COUNT), create_versions(copies.MEMBER_COUNT)[1]]
    members, send_vote = sorted(set(range(copies.MEMBER_COUNT)).difference(copies.GROUPS[0][-4:])), Mock()
    for previous, current in pairwise(versions):
        for member in members:
            start_version(previous, current, member)
        run_versions(previous, current)
    node = current.nodes[copies.MEMBER]
    request_vote(node, send_vote)
    current.run_for(4)
    assert send_vote.call_count == 1
    assert not node.engine.owner.accepts_standing_submissions
    for member in copies.MEMBER, *copies.GROUPS[0][-4:]:
        replace_disk(current, member, GENESIS_RECORDS)
    request_vote(node, send_vote)
    current.run_for(10)
    assert node.engine.services.vote_witnesses.can_vote
    assert send_vote.call_count == 1
