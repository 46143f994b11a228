"""A certified sharing can be opened without its dealer, while the cheaters stay silent.

A state counts the honest holders in each condition, so the real sizes fit. A failure is permanent, and also
stands for a lost disk. The verifiers' pushes may be delayed until after every failure.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition

GROUP_CHEATER_COUNT = 2


class RepairRule(Enum):
    VERIFIER_STORES_THE_MISSING_OFFSETS = auto()
    VERIFIER_CHECKS_KEYS_AND_OFFSETS = auto()
    FRAUD_PROOF_DISCLOSES_THE_SHARING = auto()


class State(NamedTuple):
    valid_count: int
    """The live honest holders that have a valid share."""
    missing_count: int
    """Those without a share, whose committed offset is correct."""
    deceived_count: int
    """Those whose committed offset is false."""
    verifier_count: int
    """The live honest signers that have the offsets."""


class RepairModel(Model):
    def __init__(
        self,
        quorums,
        failure_limit,
        has_cheating_dealer,
        verifier_failure_limit=3,
        signature_quorum=6,
        removed_rule=None,
    ):
        super().__init__(removed_rule)
        self._quorums = quorums
        self._failure_limit = failure_limit
        self._has_cheating_dealer = has_cheating_dealer
        self._signer_count = signature_quorum - GROUP_CHEATER_COUNT
        self._verifier_failure_limit = verifier_failure_limit

    def list_initial_states(self):
        honest_count = self._quorums.honest_count
        verifier_count = (
            self._signer_count if self.enforces(RepairRule.VERIFIER_STORES_THE_MISSING_OFFSETS) else 0
        )
        return [
            State(valid_count, honest_count - valid_count - deceived_count, deceived_count, verifier_count)
            for valid_count in range(
                self._quorums.receipt_quorum - self._quorums.cheater_count, honest_count + 1
            )
            for deceived_count in range(honest_count - valid_count + 1)
            if self._has_cheating_dealer or deceived_count == 0
        ]

    def iterate_transitions(self, state):
        valid_count, missing_count, deceived_count, verifier_count = state
        if verifier_count and missing_count:
            successor = state._replace(valid_count=valid_count + 1, missing_count=missing_count - 1)
            yield Transition(("fetch an offset",), successor)
        # A fraud proof needs the committed offset from a verifier, and the secret of the header's key.
        can_prove_fraud = verifier_count and self.enforces(RepairRule.VERIFIER_CHECKS_KEYS_AND_OFFSETS)
        can_interpolate = can_prove_fraud and deceived_count and valid_count >= self._quorums.threshold
        if can_interpolate and self.enforces(RepairRule.FRAUD_PROOF_DISCLOSES_THE_SHARING):
            successor = state._replace(valid_count=valid_count + 1, deceived_count=deceived_count - 1)
            yield Transition(("prove fraud and interpolate",), successor)
        if self._quorums.honest_count - valid_count - missing_count - deceived_count < self._failure_limit:
            for field in ("valid_count", "missing_count", "deceived_count"):
                if count := getattr(state, field):
                    yield Transition(("holder fails", field), state._replace(**{field: count - 1}), False)
        if verifier_count and self._signer_count - verifier_count < self._verifier_failure_limit:
            yield Transition(("verifier fails",), state._replace(verifier_count=verifier_count - 1), False)

    def is_goal(self, state):
        return state.valid_count >= self._quorums.opening_quorum
