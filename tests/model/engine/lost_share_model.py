"""Holders that lose shares of different sharings still open their sum, and recover only true shares."""

from enum import Enum, auto
from itertools import combinations, product

from tests.model.engine.state_search import Model, Transition

FALSE_SHARE = "a holder recovers a false share"
MODULUS = 5


class LostShareRule(Enum):
    LOST_SHARE_IS_RECOVERED = auto()
    HELPER_VERIFIES_THE_BLINDING = auto()
    DECODED_SHARES_HAVE_ONE_COMMITMENT = auto()
    RECOVERY_NEEDS_AN_OPENING_QUORUM = auto()


class LostShareModel(Model):
    """A state counts the honest holders that have both of two shares, only the first, and only the second.

    The cheaters are silent. Any share can be lost while its sharing keeps `min_valid_count`.
    """

    def __init__(self, quorums, min_valid_count, removed_rule=None):
        super().__init__(removed_rule)
        self._quorums = quorums
        self._min_valid_count = min_valid_count

    def list_initial_states(self):
        return [(self._quorums.honest_count, 0, 0)]

    def iterate_transitions(self, state):
        complete_count, *partial_counts = state
        for sharing in range(2):
            own_count, other_count = partial_counts[sharing], partial_counts[1 - sharing]
            changes = []
            if complete_count + own_count > self._min_valid_count:
                changes += [("lose", -1, 0, 1), ("lose", 0, -1, 0)]
            has_helpers = complete_count + own_count >= self._quorums.opening_quorum
            if has_helpers and self.enforces(LostShareRule.LOST_SHARE_IS_RECOVERED):
                changes += [("recover", 1, 0, -1), ("recover", 0, 1, 0)]
            for name, complete_change, own_change, other_change in changes:
                counts = own_count + own_change, other_count + other_change
                successor = complete_count + complete_change, counts[sharing], counts[1 - sharing]
                if min(successor) >= 0 and sum(successor) <= self._quorums.honest_count:
                    yield Transition((name, sharing), successor, name == "recover")

    def is_goal(self, state):
        return state[0] >= self._quorums.opening_quorum


class BlindedShareModel(Model):
    """Index 0 recovers its share of a line from 3 honest helpers and a cheater, which is also a dealer.

    By linearity, the sharing and the honest blindings are zero. A commitment fixes a line through the origin,
    so it is a slope. A state has the commitment and the value of each answer, for the indexes 1, 2, 3 and 4.
    """

    def list_initial_states(self):
        return [()]

    def iterate_transitions(self, state):
        if (index := len(state) + 1) < MODULUS:
            for slope, value in product(range(MODULUS), repeat=2):
                is_valid = index == MODULUS - 1 or value == slope * index % MODULUS
                if self.allows(LostShareRule.HELPER_VERIFIES_THE_BLINDING, is_valid):
                    yield Transition(("answer", index, slope, value), (*state, (slope, value)))

    def find_violation(self, state):
        quorum = 3 if self.enforces(LostShareRule.RECOVERY_NEEDS_AN_OPENING_QUORUM) else 2
        for answers in combinations(enumerate(state, 1), quorum):
            has_one_commitment = len({commitment for _, (commitment, _) in answers}) == 1
            if self.allows(LostShareRule.DECODED_SHARES_HAVE_ONE_COMMITMENT, has_one_commitment):
                for share, slope in product(range(1, MODULUS), range(MODULUS)):
                    if all(value == (share + slope * index) % MODULUS for index, (_, value) in answers):
                        return FALSE_SHARE
        return None

    def is_goal(self, state):
        return True
