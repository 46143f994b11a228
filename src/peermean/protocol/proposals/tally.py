"""One pending proposal and the verified signatures that a member has collected for it."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.errors import InvalidInputError
from peermean.membership.activation import can_activate, get_activation_threshold
from peermean.membership.amendments import Amendment, list_seed_sets
from peermean.membership.descriptions import describe_changes
from peermean.membership.proposals import Authority, Proposal, apply_proposal
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import MemberMask, QuorumCertificate, encode_bitmap
from peermean.protocol.proposals.frames import Holding, Opinion, Verdict


@dataclass
class VetoPoll:
    """See `veto_check`."""

    confirmed_peers: set[int] = field(default_factory=set)
    confirmed_at_seconds: float | None = None
    """The monotonic time at which `confirmed_peers` became sufficient."""


class Tally:
    def __init__(self, roster: Roster, proposal: Proposal) -> None:
        self.proposal = proposal
        self.proposal_id = proposal.proposal_id
        self.opinions: dict[Verdict, dict[int, Opinion]] = {verdict: {} for verdict in Verdict}
        self.certificate: QuorumCertificate | None = None
        self.veto_period_started_at: float | None = None
        """The Unix time since which the proposal has the board's approvals, applies and is not vetoed."""
        self.veto_poll: VetoPoll | None = None
        """Set once this process has seen the end of the veto period."""
        self.own_verdict: Verdict | None = None
        """The operator's latest one. An approval by the node alone is none."""
        self.earlier_vetoers: set[str] = set()
        """The members that have vetoed another proposal with one of these subjects; see `veto_history`."""
        self._invalid_voters: set[int] = set()
        self.set_roster(roster)

    def set_roster(self, roster: Roster) -> None:
        """Continue under `roster`, which has the same full members and keys as the previous version."""
        self.roster = roster
        self.seeds: dict[int, bytes] = {}
        self._review: tuple[list[str], str | None] | None = None
        self._needs_quorum: bool | None = None

    @property
    def is_reviewed(self) -> bool:
        return self._review is not None

    @property
    def required_count(self) -> int:
        """The approvals that a certificate needs."""
        is_activation = self.proposal.protocol_version is not None
        return get_activation_threshold(self.roster) if is_activation else self.roster.quorum

    @property
    def is_withdrawn(self) -> bool:
        """A proposer withdraws with a veto. That has no effect once a quorum has approved."""
        proposer = self.roster.find_index(self.proposal.proposer)
        return proposer in self.opinions[Verdict.VETO] and self.certificate is None

    def review_proposal(self) -> tuple[list[str], str | None]:
        """Return the changes to the current version, or else why the proposal does not apply to it."""
        if self._review is None:
            try:
                self._review = describe_changes(self.roster, apply_proposal(self.roster, self.proposal)), None
            except InvalidInputError as error:
                self._review = [], str(error)
        return self._review

    @cached_property
    def variant(self) -> Proposal:
        """The unsigned proposal with the authority of the members in place of the board's, or the reverse."""
        authority = Authority.MEMBERS if self.proposal.authority is Authority.BOARD else Authority.BOARD
        return replace(self.proposal, authority=authority, signature=b"")

    def needs_quorum(self) -> bool:
        """Return whether only the board's limits block the proposal, so that its `variant` applies."""
        if self.proposal.authority is not Authority.BOARD or self.review_proposal()[1] is None:
            return False
        if self._needs_quorum is None:
            self._needs_quorum = Tally(self.roster, self.variant).review_proposal()[1] is None
        return self._needs_quorum

    def list_names(self, verdict: Verdict) -> set[str]:
        return {self.roster.members[index].name for index in self.opinions[verdict]}

    def count_board_approvals(self) -> int:
        board = self.roster.policy.membership_policy.board
        return sum(self.roster.get_index(name) in self.opinions[Verdict.APPROVAL] for name in board)

    def list_vetoers(self) -> list[str]:
        """A member has no veto against its own suspension. Its approval ends an earlier veto."""
        names, approvals = self.list_names(Verdict.VETO), self.opinions[Verdict.APPROVAL]
        for name in self.earlier_vetoers:
            if (index := self.roster.find_index(name)) is not None and index not in approvals:
                names.add(name)
        return sorted(names.difference(self.proposal.suspended))

    def create_certificate(self) -> QuorumCertificate | None:
        """Return the sum of the approvals, if those with valid votes suffice."""
        approvals = self.opinions[Verdict.APPROVAL]
        if len(approvals) - len(self._invalid_voters) < self.required_count:
            return None
        votes = {index: item.vote for index, item in approvals.items() if index not in self._invalid_voters}
        signers, signature = self.roster.vote_keys.select_valid(self.proposal_id, votes)
        self._invalid_voters.update(index for index in votes if not signers[index])
        if np.count_nonzero(signers) < self.roster.quorum or self.lacks_activation_approvals(signers):
            return None
        return QuorumCertificate(encode_bitmap(signers), signature)

    def lacks_activation_approvals(self, signers: MemberMask) -> bool:
        """Return whether the proposal is an activation for which `signers` do not suffice."""
        approvers = np.flatnonzero(signers).tolist()
        return self.proposal.protocol_version is not None and not can_activate(self.roster, approvers)

    def find_amendment(self) -> Amendment | None:
        """Return the amendment with the first complete set of seed signers."""
        if self.certificate is None or not self.seeds:
            return None
        for index, signers in enumerate(list_seed_sets(self.roster)):
            if self.seeds.keys() >= set(signers):
                seed_signature = aggregate_signatures(self.seeds[signer] for signer in signers)
                return Amendment(
                    self.proposal, self.certificate.signers, self.certificate.signature, index, seed_signature
                )
        return None

    def create_holding(self) -> Holding:
        members = np.arange(self.roster.member_count)
        approvals, vetoes = (encode_bitmap(np.isin(members, list(self.opinions[item]))) for item in Verdict)
        return Holding((approvals, vetoes), self.certificate is not None, frozenset(self.seeds))
