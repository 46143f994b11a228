import msgspec
import pytest

from peermean.crypto.field import encode_vector
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.liveness.failure_rules import (
    LIAR_SESSION_COUNT,
    add_distrusted_members,
    age_distrusted_members,
    get_distrust_limit,
)
from peermean.protocol.phases.blame.messages import Accusation, StateOrigin, Trace, Verdict
from peermean.protocol.phases.blame.phase import Blame
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.protocol.phases.mixing.streams import list_sources
from peermean.testing.placement import place_cheaters
from tests.protocol.mixing_harness import Drifter, MixingNetwork, add_bias, create_alliance, create_cheater

MEMBER_COUNT = 30


def create_round_liar(round_index, victim=None):
    """Return a cheater that changes one code in one round, for `victim` or for everyone."""

    def change_state(mixing, peer, state):
        is_changed = state.round_index == round_index and victim in (None, peer)
        return add_bias(mixing, state, 1, position=7) if is_changed else state

    return create_cheater(change_state)


class FalseAccuser(Blame):
    def find_wrong_states(self, positions, columns):
        victim = self.context.neighbors[0]
        return [StateOrigin(1, victim, victim)]


def run_sessions(session_count, **cheaters):
    """Return the last network, and per session whether the auditor had to add the values directly."""
    memories, fallbacks = None, []
    for seed in range(session_count):
        network = MixingNetwork(MEMBER_COUNT, seed, memories=memories, **cheaters).run_events()
        fallbacks.append(network.run_audit())
        memories = network.memories
    return network, fallbacks


def collect_distrusted(network):
    return {index for member in network.list_honest_dealers() for index in member.memory.distrusted_members}


def sign_message(member, message):
    return member.blame._sign_message(message)


@pytest.mark.parametrize("cheater_class", [Drifter, create_round_liar(9)])
def test_constant_liar_causes_one_fallback(cheater_class):
    network, fallbacks = run_sessions(3, mixing_classes={5: cheater_class})

    assert fallbacks == [True, False, False]
    assert network.list_wrong_members() == []
    assert all(
        member.memory.distrusted_members == {5: LIAR_SESSION_COUNT - 2}
        for member in network.list_honest_dealers()
    )
    assert all(member.observations == [] for member in network.members)


@pytest.mark.parametrize("seed", range(3))
def test_maximal_set_of_liars_causes_one_fallback(seed):
    cheaters = place_cheaters(create_alliance(MEMBER_COUNT)[0].neighbors, None, seed)
    network, fallbacks = run_sessions(2, mixing_classes=dict.fromkeys(cheaters, Drifter))

    assert fallbacks == [True, False]
    assert collect_distrusted(network) == set(cheaters)


def test_staggered_adjacent_liars_cause_one_fallback_each():
    partner = create_alliance(MEMBER_COUNT)[0].neighbors[5][0]
    network, fallbacks = run_sessions(
        4, mixing_classes={5: create_round_liar(2), partner: create_round_liar(8)}
    )

    assert fallbacks == [True, True, False, False]
    assert collect_distrusted(network) == {5, partner}


def test_lie_to_one_neighbor_makes_both_suspects():
    victim = create_alliance(MEMBER_COUNT)[0].neighbors[5][2]
    network, fallbacks = run_sessions(2, mixing_classes={5: create_round_liar(3, victim)})

    assert fallbacks == [True, False]
    assert collect_distrusted(network) == {5, victim}


def test_member_whose_accusation_is_missing_is_not_blamed_for_an_earlier_lie():
    class SilentAccuser(Blame):
        def find_wrong_states(self, positions, columns):
            return []

    silent_members = create_alliance(MEMBER_COUNT)[0].neighbors[5][:4]
    network, fallbacks = run_sessions(
        2, mixing_classes={5: Drifter}, blame_classes=dict.fromkeys(silent_members, SilentAccuser)
    )

    assert fallbacks == [True, False]
    assert collect_distrusted(network) == {5}


def test_false_accusation_does_not_excuse_a_liar():
    network, fallbacks = run_sessions(
        2, mixing_classes={5: create_round_liar(6)}, blame_classes={5: FalseAccuser}
    )

    assert fallbacks == [True, False]
    assert collect_distrusted(network) == {5, network.roster.neighbors[5][0]}


def test_lying_recomputation_is_blamed_on_its_sender():
    template = MixingNetwork(MEMBER_COUNT)
    liar = list_sources(template.members[0], template.graph, 5)[1]
    cheater_class = create_cheater(
        lambda mixing, peer, state: (
            add_bias(mixing, state, 1) if state.vertex == 5 and state.round_index else state
        )
    )
    network = MixingNetwork(MEMBER_COUNT, mixing_classes={liar: cheater_class})
    network.crash_member(5)

    assert network.run_events().run_audit()
    assert collect_distrusted(network) == {liar}


def test_false_value_for_a_recomputation_is_blamed_on_its_sender():
    template = MixingNetwork(MEMBER_COUNT)
    neighbors = template.roster.neighbors
    _, recomputer, *others = list_sources(template.members[0], template.graph, 5)
    liar = next(index for index in others if index not in neighbors[recomputer])
    false_state = MixingState(liar, 0, encode_vector(template.values[0]))
    cheater_class = create_cheater(lambda mixing, peer, state: state if state.round_index else false_state)
    network = MixingNetwork(MEMBER_COUNT, mixing_classes={liar: cheater_class})
    network.crash_member(5)

    assert network.run_events().run_audit()
    assert collect_distrusted(network) == {liar, recomputer}


def test_auditor_polls_for_lost_accusations():
    network = MixingNetwork(MEMBER_COUNT, mixing_classes={5: create_round_liar(3)}).run_events()
    auditors = {member.own_index for member in network.list_auditors()}
    network.unrelayed_members = set(network.roster.neighbors[5]) - auditors

    assert network.run_audit()
    assert collect_distrusted(network) == {5}


def test_verdict_has_no_effect_when_mixing_succeeded():
    network = MixingNetwork(MEMBER_COUNT).run_events()
    auditor = network.list_auditors()[1]
    auditor.broadcast(sign_message(auditor, Verdict(auditor.own_index, (1, 2, 3), b"")), auditor.own_index)

    assert not network.run_audit()
    assert network.violations == []
    assert collect_distrusted(network) == set()


def test_invalid_blame_messages_are_violations():
    network = MixingNetwork(MEMBER_COUNT).run_events()
    auditor = network.list_auditors()[0]
    outsider = next(member for member in network.members if member not in network.list_auditors())
    trace = Trace(auditor.own_index, (3,), encode_vector(network.values[:, 3].copy()), b"")
    neighbor = network.roster.neighbors[0][0]

    for message in [
        sign_message(outsider, trace),
        sign_message(outsider, msgspec.structs.replace(trace, auditor=outsider.own_index)),
        msgspec.structs.replace(sign_message(auditor, trace), positions=(4,)),
        sign_message(auditor, msgspec.structs.replace(trace, positions=(network.length,))),
        sign_message(auditor, msgspec.structs.replace(trace, columns=b"")),
        sign_message(auditor, Verdict(auditor.own_index, (MEMBER_COUNT,), b"")),
        sign_message(auditor, Verdict(auditor.own_index, tuple(range(MEMBER_COUNT)), b"")),
        Verdict(-1, (), b""),
        Accusation(()),
        Accusation((StateOrigin(1, MEMBER_COUNT, neighbor),)),
        Accusation((StateOrigin(1, neighbor, 0),)),
        Accusation((StateOrigin(1, neighbor, -1),)),
    ]:
        with pytest.raises(ProtocolViolationError):
            outsider.handlers[type(message)](0, message)


def test_distrust_is_bounded_and_expires():
    context = MixingNetwork(MEMBER_COUNT).members[0]
    add_distrusted_members(context, [1], 3)
    add_distrusted_members(context, range(MEMBER_COUNT), 2)
    assert len(context.memory.distrusted_members) == get_distrust_limit(context) == 14

    age_distrusted_members(context)
    age_distrusted_members(context)
    assert context.memory.distrusted_members == {1: 1}
