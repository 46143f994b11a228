"""A root of all shares' binding fingerprints lets no false share count, and accuses no honest dealer."""

from enum import Enum, auto
from itertools import product
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, replace_item

FALSE_SHARE = "a holder keeps a share that is not on the certified polynomial"
FALSE_ACCUSATION = "a holder discloses a share of an honest dealer"
MODULUS = 3
RECEIPT_QUORUM = 2
VECTORS = list(product(range(MODULUS), repeat=MODULUS))
LINES = [vector for vector in VECTORS if sum(vector) % MODULUS == 0]
"""The values of each polynomial of degree 1 at the three indexes."""


class RootRule(Enum):
    HOLDER_CHECKS_ITS_PATH = auto()
    VERIFIER_CHECKS_THE_ROOT = auto()
    REPAIR_CHECKS_THE_ROOT = auto()
    HELPER_CHECKS_THE_ROOT = auto()


class State(NamedTuple):
    shares: tuple
    """Those that the offsets' tree fixes."""
    leaves: tuple
    """The fingerprints that the root fixes. Hashes and fingerprints are ideal, so a share is its own."""
    is_stored: tuple = (False,) * MODULUS
    """Per honest holder, whether it has stored its share as a valid one."""
    certified_line: tuple | None = None
    is_disclosed: bool = False


class FingerprintRootModel(Model):
    """Only the shares and the leaves are signed, so anybody can send any basis to any member."""

    def list_initial_states(self):
        return [State(shares, leaves) for shares, leaves in product(VECTORS, repeat=2)]

    def iterate_transitions(self, state):
        for index, share in enumerate(state.shares):
            stored = state._replace(is_stored=replace_item(state.is_stored, index, True))
            if self.allows(RootRule.HOLDER_CHECKS_ITS_PATH, share == state.leaves[index]):
                yield Transition(("accept", index), stored)
            for line in LINES:
                if share == line[index] and self.allows(
                    RootRule.REPAIR_CHECKS_THE_ROOT, line == state.leaves
                ):
                    yield Transition(("repair", index, line), stored)
                if share != line[index] and self.allows(
                    RootRule.HELPER_CHECKS_THE_ROOT, line == state.leaves
                ):
                    yield Transition(("accuse", index, line), state._replace(is_disclosed=True))
        if state.certified_line is None and sum(state.is_stored) >= RECEIPT_QUORUM:
            for line in LINES:
                if self.allows(RootRule.VERIFIER_CHECKS_THE_ROOT, line == state.leaves):
                    yield Transition(("certify", line), state._replace(certified_line=line))

    def find_violation(self, state):
        if state.is_disclosed and state.shares == state.leaves and state.shares in LINES:
            return FALSE_ACCUSATION
        values = zip(state.is_stored, state.shares, state.certified_line or state.shares, strict=True)
        return (
            FALSE_SHARE if any(is_stored and share != value for is_stored, share, value in values) else None
        )

    def is_goal(self, state):
        """Only an honest dealer must get its certificate."""
        return state.certified_line is not None or state.shares != state.leaves or state.shares not in LINES
