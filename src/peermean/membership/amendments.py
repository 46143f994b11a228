"""An approved proposal with the seed for one roster version: what the chain decides.

The seed is the aggregate signature of F + 1 members with a common neighbor, as in an amendment by files.
They sign only once a quorum has approved, so nobody knows it while the proposal can still be varied. So that
no particular member is needed, the previous version fixes `SEED_SET_COUNT` such sets. Honest coordinators
take the first complete one, and a cheating coordinator can choose among that many graphs.
"""

from functools import lru_cache
from typing import Final, Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.membership.activation import check_activation
from peermean.membership.decisions import RosterDecision
from peermean.membership.derivation import derive_document
from peermean.membership.graph import FAULT_BOUND, RandomStream
from peermean.membership.proposals import Proposal, apply_proposal, derive_draft
from peermean.membership.versions import Roster

SEED_SET_COUNT = 16
"""With a quarter of the members absent, all of them are incomplete with a probability of 0.00016."""


class Amendment(msgspec.Struct, frozen=True, array_like=True):
    proposal: Proposal
    approvers: bytes
    """A bitmap over the members of the previous version."""
    approval_signature: bytes
    seed_set_index: int
    seed_signature: bytes


RENEWAL: Final = "renewal"
"""A version without changes. It needs no approval, and starts a chain with the current light members."""
DecidedChange = Amendment | Literal["renewal"]


@lru_cache(maxsize=4)
def list_seed_sets(roster: Roster) -> list[tuple[int, ...]]:
    stream = RandomStream("seed signers", roster.roster_id)
    rows = [roster.neighbors[stream.draw_index(roster.member_count)] for _ in range(SEED_SET_COUNT)]
    return [tuple(sorted(stream.shuffle_items(row)[: FAULT_BOUND + 1])) for row in rows]


def compute_seed_statement(roster: Roster, proposal_id: bytes) -> bytes:
    return compute_digest("amendment seed", roster.roster_id, proposal_id)


@lru_cache(maxsize=4)
def apply_amendment(previous: Roster, amendment: DecidedChange) -> Roster:
    """Return the next version, still without its proof. Raise InvalidInputError for an invalid amendment."""
    if isinstance(amendment, Amendment):
        proposal_id = amendment.proposal.proposal_id
        if not previous.verify_quorum(proposal_id, amendment.approvers, amendment.approval_signature):
            raise InvalidInputError(
                f"no quorum of roster version {previous.version} has approved the amendment"
            )
        signers = np.isin(np.arange(previous.member_count), _get_seed_set(previous, amendment))
        statement = compute_seed_statement(previous, proposal_id)
        if not previous.vote_keys.verify(statement, signers, amendment.seed_signature):
            raise InvalidInputError("the amendment has an invalid seed_signature")
        draft = apply_proposal(previous, amendment.proposal)  # Every seed set has a common neighbor.
        approvers = np.flatnonzero(np.unpackbits(np.frombuffer(amendment.approvers, np.uint8))).tolist()
        check_activation(previous, draft.policy.get_protocol_version(), approvers)
    return _derive_version(previous, amendment)


def _get_seed_set(previous: Roster, amendment: Amendment) -> tuple[int, ...]:
    if amendment.seed_set_index not in range(SEED_SET_COUNT):
        raise InvalidInputError(
            f"seed_set_index is {amendment.seed_set_index}, expected less than {SEED_SET_COUNT}"
        )
    return list_seed_sets(previous)[amendment.seed_set_index]


@lru_cache(maxsize=4)
def _derive_version(previous: Roster, amendment: DecidedChange) -> Roster:
    if not isinstance(amendment, Amendment):
        draft = replace(previous.draft, version=previous.version + 1, previous_id=previous.roster_id)
        return Roster(replace(previous.document, draft=draft, decision=msgspec.UNSET))
    names = tuple(previous.members[index].name for index in _get_seed_set(previous, amendment))
    draft = replace(derive_draft(previous, amendment.proposal), seed_signers=names)
    return Roster(derive_document(draft, (), b"", amendment.seed_signature, previous))


def verify_decision(previous: Roster, decision: RosterDecision) -> None:
    if not previous.verify_quorum(decision.compute_statement(), decision.signers, decision.signature):
        raise InvalidInputError(f"no quorum of roster version {previous.version} has signed the decision")


def decode_amendment(decision: RosterDecision) -> DecidedChange:
    try:
        amendment: DecidedChange = msgspec.msgpack.decode(decision.decode_value()[1], type=DecidedChange)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"the decision has no valid amendment: {error}") from error
    return amendment


def apply_decision(previous: Roster, decision: RosterDecision) -> Roster:
    """Return the version that `decision` proves. Raise InvalidInputError unless it succeeds `previous`.

    An honest signer has run `apply_amendment`, and has got the same ID. So its checks are not repeated.
    """
    verify_decision(previous, decision)
    roster_id, _ = decision.decode_value()
    roster = _derive_version(previous, decode_amendment(decision))
    if roster.roster_id != roster_id:
        raise InvalidInputError(f"the amendment does not give the decided roster {roster_id.hex()[:16]}")
    decided = Roster(replace(roster.document, decision=decision), roster_id)
    decided.is_derived = True
    return decided
