"""Relays add up votes, and a collector finds a quorum with few frames and pairings, whoever lies."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.protocol.core.frames import Relayed, encode
from peermean.protocol.core.quorum import Vote, VoteSum, decode_bitmap, verify_quorum
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery import vote_combiner
from peermean.protocol.delivery.broadcast_tree import list_branch_roots, sort_parents
from peermean.protocol.delivery.collector import MAX_SURPLUS_VOTES, VoteCollector
from peermean.protocol.delivery.vote_aggregate import SignedVoters, VoteAggregate
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.simulator import create_members
from tests.protocol.engine.support import get_frame_name

MEMBER_COUNT = 200
IDENTITIES, ROSTER = create_members(MEMBER_COUNT, 8, 0)
DIGEST, ROLE = bytes(32), "role"
SIGNATURES = [identity.sign_vote(DIGEST) for identity in IDENTITIES]
FALSE_SIGNATURE = IDENTITIES[0].sign_vote(b"another digest")
ROOTS = list_branch_roots(ROSTER, 0)
RELAY = int(np.bincount(ROOTS).argmax())
BRANCH = [member for member in np.flatnonzero(ROOTS == RELAY).tolist() if member != RELAY]
OTHERS = np.flatnonzero(ROOTS != RELAY)[: ROSTER.quorum - len(BRANCH)].tolist()
"""They are a quorum only with all of `BRANCH`."""


def create_sum(voters):
    return VoteSum(ROLE, DIGEST, aggregate_signatures(SIGNATURES[voter] for voter in voters), tuple(voters))


class RecordingCollector:
    """Member 0. Its jobs run only in `run_jobs`."""

    def __init__(self, is_collecting=True):
        self.jobs, self.certificates, self.accused_members = [], [], []
        context = SimpleNamespace(roster=ROSTER, own_index=0, call_soon=self.jobs.append)
        context.call_after_round_trips = lambda *_: None
        context.record_observation = lambda member, _: self.accused_members.append(member)
        self.collector = VoteCollector(context, ROLE)
        if is_collecting:
            self.collector.collect_votes(DIGEST, self.certificates.append)

    def receive_message(self, sender, message):
        self.collector.get_handlers()[type(message)](sender, message)

    def receive_votes(self, voters):
        for voter in voters:
            self.receive_message(voter, Vote(ROLE, DIGEST, SIGNATURES[voter]))

    def run_jobs(self):
        """Return the signers of the certificate, or None."""
        while self.jobs:
            self.jobs.pop(0)()
        if not self.certificates:
            return None
        (certificate,) = self.certificates
        assert verify_quorum(ROSTER, DIGEST, certificate)
        return np.flatnonzero(decode_bitmap(certificate.signers, MEMBER_COUNT)).tolist()


class RecordingRelay:
    def __init__(self):
        self.timers, self.sums, self.now_seconds = [], [], 100.0
        self.combiner = vote_combiner.VoteCombiner(ROSTER, RELAY, self, self.record_sum)

    def get_monotonic_seconds(self):
        return self.now_seconds

    def call_later(self, delay_seconds, callback):
        if delay_seconds == vote_combiner.HOLD_SECONDS:
            self.timers.append(callback)

    def record_sum(self, instance_id, collector, body):
        self.sums.append(msgspec.msgpack.decode(body, type=VoteSum))

    def hold_vote(self, voter, signature=None, digest=DIGEST):
        body = encode(Vote(ROLE, digest, signature or SIGNATURES[voter]))
        return self.combiner.hold_vote(Relayed(bytes(32), voter, 0, 1, b"", msgspec.Raw(body)))

    def run_timers(self):
        while self.timers:
            self.timers.pop()()


@pytest.fixture(autouse=True)
def combine_in_small_alliances(monkeypatch):
    monkeypatch.setattr(vote_combiner, "MIN_COMBINING_MEMBER_COUNT", 0)


def test_quorum_needs_under_half_of_the_pairings_that_isolate_the_invalid_votes():
    votes, invalid_voters = VoteAggregate(ROSTER, DIGEST), {10, 90, 170}
    for voter, signature in enumerate(SIGNATURES):
        votes.add_item(
            SignedVoters(voter, (voter,), FALSE_SIGNATURE if voter in invalid_voters else signature)
        )
    isolated_items = []
    while len(votes.valid_voters) < ROSTER.quorum:
        isolated_items += votes.verify_next_group()
    quorum_pairing_count = votes.pairing_count
    while not votes.is_verified:
        isolated_items += votes.verify_next_group()
    assert {item.sender for item in isolated_items} == invalid_voters
    assert 2 * quorum_pairing_count < votes.pairing_count


def test_certificate_does_not_wait_behind_all_surplus_votes():
    collector = RecordingCollector()
    for voter, signature in enumerate(SIGNATURES):
        collector.receive_message(voter, Vote(ROLE, DIGEST, signature))
    assert collector.certificates
    assert collector.run_jobs() == list(range(ROSTER.quorum + MAX_SURPLUS_VOTES))


def test_invalid_voter_is_named_although_the_certificate_came_first():
    collector = RecordingCollector()
    for voter, signature in enumerate([FALSE_SIGNATURE, *SIGNATURES[1:]]):
        collector.receive_message(voter, Vote(ROLE, DIGEST, signature))
    assert 0 not in collector.run_jobs()
    assert collector.accused_members == [0]


def test_branch_roots_are_the_ancestors_in_the_broadcast_tree():
    for member in range(MEMBER_COUNT):
        ancestor = member
        while ROSTER.get_distances(0)[ancestor] > 2:
            ancestor = sort_parents(ROSTER, ancestor, 0)[0]
        assert ROOTS[member] == ancestor


def test_false_sum_suppresses_no_vote_and_is_blamed_on_its_relay():
    collector = RecordingCollector()
    collector.receive_votes(BRANCH[:2])
    collector.receive_message(RELAY, VoteSum(ROLE, DIGEST, FALSE_SIGNATURE, tuple(BRANCH)))
    collector.receive_votes([*BRANCH[2:], *OTHERS])
    assert collector.run_jobs() == sorted(BRANCH + OTHERS)
    assert collector.accused_members == [RELAY]


@pytest.mark.parametrize("signature", [SIGNATURES[BRANCH[0]], FALSE_SIGNATURE], ids=["valid", "invalid"])
def test_separate_vote_does_not_void_the_sum_that_includes_its_voter(signature):
    collector = RecordingCollector()
    collector.receive_message(BRANCH[0], Vote(ROLE, DIGEST, signature))
    collector.receive_message(RELAY, create_sum(BRANCH))
    collector.receive_votes(OTHERS)
    assert collector.run_jobs() == sorted(BRANCH + OTHERS)


def test_overlapping_sums_count_each_voter_once():
    collector = RecordingCollector()
    for voters in (BRANCH[:-1], BRANCH[1:-1]):
        collector.receive_message(RELAY, create_sum(voters))
    collector.receive_votes(OTHERS)
    assert collector.run_jobs() is None
    collector.receive_votes(BRANCH[-1:])
    assert collector.run_jobs() == sorted(BRANCH + OTHERS)


@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize("surplus_count", [0, 1])
def test_sums_of_one_relay_are_bounded(monkeypatch, is_early, surplus_count):
    monkeypatch.setattr(
        "peermean.protocol.delivery.collector.MAX_SUMS_PER_RELAY", len(BRANCH) - surplus_count
    )
    collector = RecordingCollector(not is_early)
    for voter in BRANCH:
        collector.receive_message(RELAY, create_sum([voter]))
    collector.receive_votes(OTHERS)
    if is_early:
        collector.collector.collect_votes(DIGEST, collector.certificates.append)
    assert (collector.run_jobs() is None) == bool(surplus_count)


@pytest.mark.parametrize("voters", [(RELAY, RELAY), (RELAY - MEMBER_COUNT,), (MEMBER_COUNT,), (OTHERS[0],)])
def test_sum_with_a_repeated_or_foreign_voter_is_rejected(voters):
    with pytest.raises(ProtocolViolationError):
        RecordingCollector().receive_message(RELAY, VoteSum(ROLE, DIGEST, SIGNATURES[RELAY], voters))


def test_relay_sums_exactly_the_valid_votes_even_after_a_forgery_in_their_name():
    relay, (first, second, third, *_) = RecordingRelay(), BRANCH
    assert relay.hold_vote(first, FALSE_SIGNATURE)
    assert relay.hold_vote(second, b"short")
    assert all(map(relay.hold_vote, (first, third, third)))
    relay.run_timers()
    (message,) = relay.sums
    assert sorted(message.voters) == [first, third]
    assert message == create_sum(message.voters)


def test_relay_sums_each_vote_of_its_branch_once_and_no_other():
    relay = RecordingRelay()
    assert relay.hold_vote(BRANCH[0])
    relay.run_timers()
    assert not relay.hold_vote(BRANCH[0])
    assert not relay.hold_vote(OTHERS[-1])
    assert relay.hold_vote(BRANCH[1])


def test_relay_forwards_votes_unverified_beyond_its_quota_of_pairings():
    relay, held_count = RecordingRelay(), 0
    while relay.hold_vote(BRANCH[0], FALSE_SIGNATURE):
        relay.run_timers()
        held_count += 1
        assert held_count <= vote_combiner.PAIRINGS_PER_SECOND * vote_combiner.PAIRING_BURST_SECONDS + 1
    relay.now_seconds += 1
    assert relay.hold_vote(BRANCH[0])


def test_relay_holds_votes_for_a_bounded_number_of_digests():
    relay, results = RecordingRelay(), []
    for index in range(vote_combiner.MAX_BATCH_COUNT + 1):
        results.append(relay.hold_vote(BRANCH[0], digest=index.to_bytes(32)))
        relay.now_seconds += 1
    assert results == [True] * vote_combiner.MAX_BATCH_COUNT + [False]


def test_collectors_get_sums_instead_of_relayed_votes_and_poll_nobody():
    network, received_names = CheckedNetwork(80, seed=7, strategies={7: "slow"}), []
    session_id = network.announce_session()
    network.simulation.run_for(1)

    def record_relayed_frame(source, destination, data):
        frame = network.get_engine(0).decode_frame(data)
        if isinstance(frame, Relayed) and source != frame.source and destination == frame.destination:
            received_names.append("forwarded vote")
        received_names.append(get_frame_name(network, data))

    network.simulation.frame_listeners.append(record_relayed_frame)
    network.close_session(session_id)
    network.wait_for_result(session_id)
    assert "VoteSum" in received_names
    assert "forwarded vote" not in received_names
    assert network.count_events("polls") == 0
