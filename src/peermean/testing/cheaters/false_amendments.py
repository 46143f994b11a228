"""Spoils roster proposals: it signs approvals with invalid votes, and forwards no other member's opinion.

It also sends false seed signatures, and certificates that claim every member's approval.
Defense: a certificate has only valid votes, and is verified like each seed signature. Honest neighbors flood
the opinions, and another set of seed signers follows after a timeout.
"""

import numpy as np
from msgspec.structs import replace

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.quorum import QuorumCertificate, encode_bitmap
from peermean.protocol.proposals.frames import Opinion, ProposalUpdate, Verdict
from peermean.testing.cheaters._engine import InterceptingCheater


class CheatingEngine(InterceptingCheater):
    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame:
        if not isinstance(frame, ProposalUpdate):
            return frame
        identity, own_index = self.services.identity, self.services.own_index
        false_vote = identity.sign_vote(b"another proposal")
        opinion = Opinion(Verdict.APPROVAL, false_vote, b"")
        opinion = replace(opinion, signature=identity.sign(opinion.compute_statement(frame.proposal_id)))
        frame = replace(frame, opinions=[(own_index, opinion)], certificate=None)
        if frame.seeds:
            return replace(frame, seeds=dict.fromkeys(frame.seeds, false_vote))
        if self.random.random() < 0.5:
            signers = encode_bitmap(np.ones(self.services.roster.member_count, np.bool_))
            return replace(frame, certificate=QuorumCertificate(signers, false_vote))
        return frame
