"""The pending proposals of one member: it verifies, bounds, stores and forwards what arrives."""

from itertools import chain

from peermean.crypto.multisignatures import VOTE_SIGNATURE_SIZE
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.membership.amendments import compute_seed_statement, list_seed_sets
from peermean.membership.proposals import MAX_PROPOSAL_BYTES, Proposal, find_void_reason
from peermean.membership.subjects import compute_subjects
from peermean.protocol.core.quorum import QuorumCertificate, decode_bitmap, verify_quorum
from peermean.protocol.proposals.frames import Opinion, ProposalUpdate, Verdict
from peermean.protocol.proposals.gossip import CERTIFICATE, PROPOSAL, SEED, ProposalGossip
from peermean.protocol.proposals.storage import ProposalStorage
from peermean.protocol.proposals.tally import Tally
from peermean.protocol.proposals.veto_history import VetoHistory
from peermean.protocol.services import Services

MAX_CLOCK_SKEW_SECONDS = 600
MEMBER_QUOTA = 16, 2**18
OFFICER_QUOTA = 512, 2**22
"""The pending proposals and their bytes per proposer. The larger quota is for organizers and the board."""
LIGHT_QUOTA = 2, 2**11
MAX_LIGHT_PROPOSAL_COUNT = 128
"""Of all light members together."""


class ProposalPool:
    def __init__(self, services: Services) -> None:
        self.roster = services.roster
        self.tallies: dict[bytes, Tally] = {}
        self.storage = ProposalStorage(services.host)
        self.veto_history = VetoHistory(services.host)
        self.gossip = ProposalGossip(services, self.tallies)
        self._host = services.host

    def is_current(self, proposal: Proposal) -> bool:
        """Return whether `proposal` can be pending now. The caller checks its signature."""
        return (
            proposal.alliance == self.roster.draft.alliance
            and proposal.base_version <= self.roster.version
            and proposal.size <= MAX_PROPOSAL_BYTES
            and proposal.created_at <= self._host.get_unix_seconds() + MAX_CLOCK_SKEW_SECONDS
            and not self.is_void(proposal)
        )

    def is_void(self, proposal: Proposal) -> bool:
        return (
            self._host.get_unix_seconds() >= proposal.expires_at
            or find_void_reason(self.roster, proposal) is not None
            or self._was_proposer_removed(proposal)
        )

    def _was_proposer_removed(self, proposal: Proposal) -> bool:
        """Return whether a version after `base_version` has removed the proposer, even if it has returned.

        It is no part of `find_void_reason`, because a stored version may have applied such a proposal.
        """
        subjects = compute_subjects({"membership": [proposal.proposer], "suspension": [proposal.proposer]})
        return any(
            item.version > proposal.base_version and not subjects.isdisjoint(item.subjects)
            for item in self.roster.draft.get_extension().applied_proposals
        )

    def is_stale_rotation(self, proposal: Proposal) -> bool:
        """Light members change within a chain, so an honest neighbor may have checked another key."""
        return proposal.is_light_rotation and not proposal.is_signed(self.roster)

    def has_quota(self, proposal: Proposal) -> bool:
        """A withdrawn proposal counts until it expires, so that a member cannot flood by replacing them."""
        policy, name = self.roster.policy, proposal.proposer
        is_officer = name in policy.organizers or name in policy.membership_policy.board
        max_count, max_bytes = OFFICER_QUOTA if is_officer else MEMBER_QUOTA
        if self.roster.find_light_index(name) is not None:
            max_count, max_bytes = LIGHT_QUOTA
            proposers = (self.roster.find_index(item.proposal.proposer) for item in self.tallies.values())
            if sum(index is None for index in proposers) >= MAX_LIGHT_PROPOSAL_COUNT:
                return False
        sizes = [item.proposal.size for item in self.tallies.values() if item.proposal.proposer == name]
        return len(sizes) < max_count and sum(sizes) + proposal.size <= max_bytes

    def add_proposal(self, proposal: Proposal, sender: int) -> Tally:
        tally = self.tallies[proposal.proposal_id] = self.storage.load_tally(self.roster, proposal)
        self.veto_history.apply_vetoes(tally)
        self.storage.write_proposal(proposal)
        self.gossip.add_news(tally, PROPOSAL, sender)
        return tally

    def remove_proposal(self, proposal: Proposal) -> None:
        self.tallies.pop(proposal.proposal_id, None)
        self.storage.delete_proposal(proposal.proposal_id)
        variant_id = Tally(self.roster, proposal).variant.proposal_id
        if any(
            item.proposal_id == variant_id for item in self.roster.draft.get_extension().applied_proposals
        ):
            self.storage.write_applied_variant_id(proposal.proposal_id, variant_id)

    def add_opinion(self, tally: Tally, index: int, opinion: Opinion, sender: int) -> None:
        tally.opinions[opinion.verdict][index] = opinion
        self.storage.write_opinion(tally, index, opinion)
        if opinion.verdict is Verdict.VETO:
            self.veto_history.add_veto(tally, self.roster.members[index].name, self.tallies.values())
        self.gossip.add_news(tally, (opinion.verdict, index), sender)

    def add_certificate(self, tally: Tally, certificate: QuorumCertificate, sender: int) -> None:
        tally.certificate = certificate
        self.gossip.add_news(tally, CERTIFICATE, sender)

    def add_seed(self, tally: Tally, index: int, signature: bytes, sender: int) -> None:
        tally.seeds[index] = signature
        self.gossip.add_news(tally, (SEED, index), sender)

    def receive_update(self, peer: int, update: ProposalUpdate) -> Tally | None:
        """Keep what is new in `update`, and return its tally if there was anything."""
        tally = self.tallies.get(update.proposal_id)
        if tally is None:
            if (tally := self._receive_proposal(peer, update)) is None:
                return None
            is_new = True
        else:
            is_new = False
            if update.proposal:
                self.gossip.record_duplicate(tally, PROPOSAL, peer)
        if update.certificate and tally.certificate is None:
            is_new |= self._receive_certificate(peer, tally, update.certificate)
        for index, opinion in update.opinions:
            is_new |= self._receive_opinion(peer, tally, index, opinion)
        if update.roster_id == self.roster.roster_id:
            for index in sorted(update.seeds.keys() - tally.seeds.keys()):
                self._receive_seed(peer, tally, index, update.seeds[index])
                is_new = True
        return tally if is_new else None

    def _receive_proposal(self, peer: int, update: ProposalUpdate) -> Tally | None:
        """An approved proposal needs no quota: a proposer may have filled it differently at each member."""
        proposal = update.proposal
        if proposal is None or not self.is_current(proposal) or self.is_stale_rotation(proposal):
            return None
        if proposal.proposal_id != update.proposal_id or not proposal.is_signed(self.roster):
            raise ProtocolViolationError("the roster proposal has another ID or an invalid signature")
        if not self.has_quota(proposal):
            if update.certificate is None:
                return None
            self._verify_certificate(update.proposal_id, update.certificate)
        return self.add_proposal(proposal, peer)

    def _receive_certificate(self, peer: int, tally: Tally, certificate: QuorumCertificate) -> bool:
        """An honest node of release 0.6.0 certifies an activation with the approvals of a mere quorum."""
        if tally.lacks_activation_approvals(decode_bitmap(certificate.signers, self.roster.member_count)):
            return False
        self._verify_certificate(tally.proposal_id, certificate)
        self.add_certificate(tally, certificate, peer)
        return True

    def _verify_certificate(self, proposal_id: bytes, certificate: QuorumCertificate) -> None:
        if not verify_quorum(self.roster, proposal_id, certificate):
            raise ProtocolViolationError("the certificate of a roster proposal is invalid")

    def _receive_opinion(self, peer: int, tally: Tally, index: int, opinion: Opinion) -> bool:
        """A certificate makes further approvals redundant, so those cost no signature check."""
        if tally.certificate is not None and opinion.verdict is Verdict.APPROVAL:
            return False
        if index in tally.opinions[opinion.verdict]:
            self.gossip.record_duplicate(tally, (opinion.verdict, index), peer)
            return False
        vote_size = VOTE_SIGNATURE_SIZE if opinion.verdict is Verdict.APPROVAL else 0
        if (
            index not in range(self.roster.member_count)
            or len(opinion.vote) != vote_size
            or not verify_signature(
                self.roster.members[index].signing_key,
                opinion.compute_statement(tally.proposal_id),
                opinion.signature,
            )
        ):
            raise ProtocolViolationError(f"the opinion of member {index} on a roster proposal is invalid")
        self.add_opinion(tally, index, opinion, peer)
        return True

    def _receive_seed(self, peer: int, tally: Tally, index: int, signature: bytes) -> None:
        statement = compute_seed_statement(self.roster, tally.proposal_id)
        is_signer = index in chain(*list_seed_sets(self.roster))
        if not is_signer or not self.roster.vote_keys.select_valid(statement, {index: signature})[0].any():
            raise ProtocolViolationError(f"the seed signature of member {index} is invalid")
        self.add_seed(tally, index, signature, peer)
