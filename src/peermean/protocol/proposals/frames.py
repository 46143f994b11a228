"""The frames that neighbors exchange about roster proposals."""

from enum import IntEnum
from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.proposals import Proposal
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.quorum import QuorumCertificate

MAX_OPINIONS_PER_UPDATE = 2048
MAX_INVENTORY_LENGTH = 4096


class Verdict(IntEnum):
    APPROVAL = 0
    VETO = 1


class Opinion(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A member's approval or veto.

    `signature` is an Ed25519 one, because checking each `vote` alone would cost a pairing. Only the sum of a
    quorum's votes is checked, and a member can spoil no vote but its own.
    """

    verdict: Verdict
    vote: bytes
    """In an approval, the vote signature of the proposal's ID."""
    signature: bytes

    def compute_statement(self, proposal_id: bytes) -> bytes:
        return compute_digest("proposal opinion", proposal_id, self.verdict, self.vote)


class Holding(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What a member has of one proposal."""

    opinions: tuple[bytes, bytes]
    """Per verdict, a bitmap over the members."""
    has_certificate: bool
    seed_signers: frozenset[int]


class ProposalInventory(BaseFrame, tag=170, frozen=True):
    """Asks a neighbor for everything else that it has."""

    holdings: Annotated[dict[bytes, Holding], msgspec.Meta(max_length=MAX_INVENTORY_LENGTH)]
    is_reply: bool
    """Otherwise the neighbor sends its own inventory too."""


class ProposalUpdate(BaseFrame, tag=171, frozen=True):
    proposal_id: bytes
    proposal: Proposal | None
    opinions: Annotated[list[tuple[int, Opinion]], msgspec.Meta(max_length=MAX_OPINIONS_PER_UPDATE)]
    certificate: QuorumCertificate | None
    """The approvals of a quorum."""
    roster_id: bytes
    """The version for which `seeds` are signed."""
    seeds: dict[int, bytes]
    has_more: bool = False
    """Whether the reply to an inventory ends here because of its size."""
