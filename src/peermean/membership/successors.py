"""Selects the next roster version from the answers of nodes, which need not be authenticated."""

from collections import Counter
from collections.abc import Sequence
from contextlib import suppress

from peermean.errors import InvalidInputError
from peermean.membership.amendments import apply_decision
from peermean.membership.roster import (
    FAULT_BOUND,
    Roster,
    RosterDelta,
    RosterDocument,
    compute_roster_id,
    verify_document,
    verify_succession,
)

SuccessorProof = RosterDelta | RosterDocument


def create_successor_proof(roster: Roster) -> SuccessorProof:
    """Return what proves `roster` to a member that has its predecessor."""
    decision = roster.document.decision
    return RosterDelta(roster.version, decision) if decision else roster.document


def verify_successor(previous: Roster, proof: SuccessorProof) -> Roster:
    """Raise InvalidInputError unless `proof` is of a version that `previous` authorizes."""
    if isinstance(proof, RosterDelta):
        return apply_decision(previous, proof.decision)
    roster = verify_document(proof)
    verify_succession(previous, roster)
    return roster


def select_successor(previous: Roster, proofs: Sequence[SuccessorProof]) -> Roster | None:
    """Return a decided version, or else a file that more than FAULT_BOUND of `proofs` contain.

    A file's approvals do not suffice, because the chain may have decided another version instead.
    """
    candidates: list[SuccessorProof] = [item for item in proofs if isinstance(item, RosterDelta)]
    files = [(compute_roster_id(item), item) for item in proofs if isinstance(item, RosterDocument)]
    counts = Counter(roster_id for roster_id, _ in files)
    candidates += [item for roster_id, item in files if counts[roster_id] > FAULT_BOUND]
    for proof in candidates:
        with suppress(InvalidInputError):
            return verify_successor(previous, proof)
    return None
