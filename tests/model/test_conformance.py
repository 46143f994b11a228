"""The production code follows the models, so a change to either one is noticed."""

import itertools
import random
from functools import partial
from types import SimpleNamespace

import pytest

from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.consensus.messages import Certificate, CertifiedValue, Phase
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.sessions.registry import SessionRecord
from tests.model import chain_model
from tests.model.chain_model import FORK, OTHER_SESSION, SECOND_FORK, SESSION, ChainModel, Outcome
from tests.model.search import MemberAutomaton
from tests.model.slot_model import VALUES, SlotModel, Vote

SESSIONS = (SESSION, FORK, SECOND_FORK, OTHER_SESSION)
VIEW_COUNT = 3
ACTION_WEIGHTS = {"reserve": 2, "prepare": 6, "lock": 1, "witness": 4, "copy": 1, "restart": 2}
PREPARE_CERTIFICATES = frozenset(
    Vote("prepare", view, value) for view in range(VIEW_COUNT) for value in VALUES
)


def create_record(session, slot_number=None):
    return SessionRecord(session.session_id, 0, session.sequence, "", "", 0.0, None, slot_number=slot_number)


@pytest.mark.parametrize("head_number", range(len(SESSIONS) + 1))
def test_eligibility_equals_the_model_for_every_order_of_sessions_and_set_of_outcomes(head_number):
    model, records = ChainModel(SESSIONS, len(SESSIONS)), {}

    def list_other_forks(record):
        return [item for item in records.values() if item is not record and item.sequence == record.sequence]

    for order in itertools.permutations(SESSIONS):
        checkpoint = Checkpoint().consume_sessions(map(create_record, order[:head_number]))
        registry = SimpleNamespace(list_other_forks=list_other_forks)
        eligibility = Eligibility(None, registry, None, None, head_number, checkpoint)
        member = chain_model.Member(
            head_number, chain_model.Checkpoint().consume_sessions(order[:head_number])
        )
        for has_outcomes in itertools.product((False, True), repeat=len(SESSIONS)):
            outcomes = frozenset(
                itertools.compress(itertools.starmap(Outcome, enumerate(order)), has_outcomes)
            )
            records.update({session: create_record(session) for session in SESSIONS})
            records.update({session: create_record(session, number) for number, session in outcomes})
            for session, record in records.items():
                is_pending = model.is_pending(member._replace(outcomes=outcomes), session)
                assert eligibility.may_be_consumed(record) != is_pending
                if all(has_outcomes):
                    assert is_pending == (session in order[head_number:]), "no session stays blocked"


def run_voter(generator):
    """Return the votes of a `Voter` under random calls, and restarts on its current disk or a backup."""
    disk, backup, callbacks, votes, steps = {}, {}, [], [], itertools.count()

    def record_vote(cast_step, view, phase, value_digest):
        votes.append((cast_step, Vote(phase.name.lower(), view, value_digest.decode())))

    class RecordingVoter(Voter):
        @property
        def _send_vote(self):
            """Date a vote from its creation. To the model, its wait for the witnesses is a network delay."""
            return partial(record_vote, next(steps))

    def start_voter():
        callbacks.clear()
        context = SimpleNamespace(load=disk.get, store=disk.__setitem__)
        context.call_when_vote_witnessed = callbacks.append
        return RecordingVoter(context, "manifest")

    voter = start_voter()
    for action in generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values(), k=40):
        view, value = generator.randrange(VIEW_COUNT), generator.choice(VALUES).encode()
        if action == "reserve" and view >= voter.highest_view:
            voter.reserve_view(view)
        elif action == "prepare":
            voter.vote_to_prepare(view, Phase.PREPARE, value)
        elif action == "lock":
            certificate = Certificate("manifest", view, Phase.PREPARE, value, QuorumCertificate(b"", b""))
            if not voter.has_rank(certificate.rank):
                voter.update_lock(CertifiedValue(certificate, value))
            voter.vote_to_commit()
        elif action == "restart":
            disk, backup = generator.sample([disk, backup], 2)
            voter = start_voter()
        elif action in ("witness", "copy"):
            backup = dict(disk)
            while action == "witness" and callbacks:
                callbacks.pop(0)()
    return [vote for _, vote in sorted(votes)]


def test_every_vote_sequence_of_the_voter_is_one_of_the_model():
    automaton, generator = MemberAutomaton(SlotModel(VIEW_COUNT)), random.Random(0)
    sequences = {tuple(run_voter(generator)) for _ in range(10_000)}
    assert len(sequences) > 1000
    for votes in sequences:
        members = automaton.initial_members
        for vote in votes:
            members = automaton.list_votes(
                automaton.find_reachable(members, PREPARE_CERTIFICATES), PREPARE_CERTIFICATES
            ).get(vote)
            assert members, f"the model forbids {vote} in {votes}"
