"""Approves and decides roster proposals when one process holds all keys."""

from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.membership.amendments import Amendment, apply_amendment, compute_seed_statement, list_seed_sets
from peermean.membership.decisions import SLOT_ROLE, RosterDecision
from peermean.membership.identity import Identity
from peermean.membership.proposals import Proposal
from peermean.membership.roster import Roster
from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.lineage.succession import Seal, Succession

Identities = Mapping[str, Identity]
"""By name."""


def sign_jointly(
    roster: Roster, identities: Identities, statement: bytes, signers: Iterable[int]
) -> tuple[bytes, bytes]:
    """Return the bitmap of `signers` and the sum of their votes for `statement`."""
    signers = list(signers)
    votes = (identities[roster.members[index].name].sign_vote(statement) for index in signers)
    return encode_bitmap(np.isin(np.arange(roster.member_count), signers)), aggregate_signatures(votes)


def approve_proposal(
    roster: Roster,
    identities: Identities,
    proposal: Proposal,
    seed_set_index: int = 0,
    approvers: Iterable[int] | None = None,
) -> Amendment:
    """Return the amendment that `approvers` have approved, by default the first quorum of `roster`."""
    approval = sign_jointly(roster, identities, proposal.proposal_id, approvers or range(roster.quorum))
    statement = compute_seed_statement(roster, proposal.proposal_id)
    _, seed_signature = sign_jointly(roster, identities, statement, list_seed_sets(roster)[seed_set_index])
    return Amendment(proposal, *approval, seed_set_index, seed_signature)


def decide_amendment(roster: Roster, identities: Identities, amendment: Amendment) -> RosterDecision:
    """Return a commit certificate for `amendment`, without a chain. Its version starts a new chain."""
    roster_id = apply_amendment(roster, amendment).roster_id
    value = msgspec.msgpack.encode(("sharded", roster_id, amendment, Succession(seal=Seal(roster_id, ()))))
    statement = compute_vote_statement(
        roster.roster_id, SLOT_ROLE, 0, Phase.COMMIT, compute_value_digest(value)
    )
    certificate = sign_jointly(roster, identities, statement, range(roster.quorum))
    return RosterDecision(roster.roster_id, SLOT_ROLE, 0, value, *certificate)
