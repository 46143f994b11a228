"""A member's part in roster proposals: its owner's requests, its own signatures, and the amendments."""

from collections.abc import Callable

from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, LimitExceededError
from peermean.membership.amendments import Amendment, compute_seed_statement, list_seed_sets
from peermean.membership.changes import RosterChanges
from peermean.membership.proposals import Authority, Proposal, apply_proposal, create_proposal, sign_proposal
from peermean.membership.roster import Roster
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.proposals.delegation import (
    find_approval_time,
    has_board_approval,
    is_outdated_rotation,
    is_vetoed,
)
from peermean.protocol.proposals.frames import Opinion, ProposalInventory, ProposalUpdate, Verdict
from peermean.protocol.proposals.pool import ProposalPool
from peermean.protocol.proposals.tally import Tally
from peermean.protocol.proposals.veto_check import VetoCheck
from peermean.protocol.services import Services

SEED_SET_DELAY_ROUND_TRIPS = 20
"""Each further set of seed signers waits this much longer, so that normally only one graph can result."""


class ProposalComponent(Component):
    def __init__(self, services: Services) -> None:
        super().__init__(services)
        self.amendment_listeners: list[Callable[[], None]] = []
        """Called when `list_amendments` may have a new item."""
        self._pool = ProposalPool(services)
        self.tallies = self._pool.tallies
        self._veto_check = VetoCheck(services, self._pool.gossip)
        self._is_stopped = False
        self._seeded_id = b""
        """The approved proposal that is next, and the clock's round trips at which it became that."""
        self._seeded_at_round_trips = 0.0

    @property
    def roster(self) -> Roster:
        return self._pool.roster

    def get_frame_handlers(self) -> FrameHandlers:
        return {ProposalInventory: self._handle_inventory, ProposalUpdate: self._handle_update}

    def start(self) -> None:
        """The store may hold proposals of later versions, so only void ones are deleted."""
        if self._is_stopped:
            return
        self._pool.storage.restore_archived_keys()
        self._pool.veto_history.load_vetoes()
        for proposal in list(self._pool.storage.list_proposals()):
            if self._pool.is_void(proposal):
                self._pool.remove_proposal(proposal)
            elif self._pool.is_current(proposal):
                self._resume_proposal(proposal)
        for peer in self.services.neighbors:
            self.handle_link_loss(peer)

    def stop(self) -> None:
        """Leave the proposals to the engine of a later version."""
        self._is_stopped = True
        self.tallies.clear()

    def set_roster(self, roster: Roster) -> None:
        """Continue under the later version `roster`, which has the same full members and keys."""
        self._pool.roster, self._seeded_id = roster, b""
        for tally in list(self.tallies.values()):
            tally.set_roster(roster)
            if self._pool.is_void(tally.proposal) or self._pool.is_stale_rotation(tally.proposal):
                self._pool.remove_proposal(tally.proposal)
        for peer in self.services.neighbors:
            self._pool.gossip.request_sync(peer)

    def list_amendments(self) -> list[Amendment]:
        """Return the amendments that are valid for `roster`, the oldest proposal first."""
        amendments = ((tally, tally.find_amendment()) for tally in self._list_approved())
        return [item for tally, item in amendments if item and tally.review_proposal()[1] is None]

    def propose_changes(self, changes: RosterChanges) -> Tally:
        """Create and approve a proposal. A repeated call returns the pending proposal of these changes."""
        services = self.services
        proposal = create_proposal(
            self.roster, services.identity, changes, int(services.host.get_unix_seconds())
        )
        for tally in self.tallies.values():
            fields = {name: getattr(proposal, name) for name in ("base_version", "created_at", "signature")}
            if replace(tally.proposal, **fields) == proposal and not (
                tally.is_withdrawn or is_outdated_rotation(tally, proposal.created_at)
            ):
                return tally
        if proposal.proposal_id in self.tallies:
            proposal = sign_proposal(replace(proposal, created_at=proposal.created_at + 1), services.identity)
        if not self._pool.has_quota(proposal):
            raise LimitExceededError(
                f"{proposal.proposer} has too many pending proposals; an organizer or the board may have more"
            )
        tally = self._pool.add_proposal(proposal, services.own_index)
        self.give_verdict(tally, Verdict.APPROVAL)
        return tally

    def add_light_rotation(self, name: str, proposal: Proposal) -> None:
        """Spread the proposal that the light member `name` has sent. Each node approves it by itself."""
        if proposal.proposal_id in self.tallies:
            return
        if proposal.proposer != name or not (
            self._pool.is_current(proposal) and proposal.is_signed(self.roster)
        ):
            raise ConflictError("the proposal lacks the member's signature, or its time is wrong")
        if not self._pool.has_quota(proposal):
            raise ConflictError("too many proposals of light members are pending; retry later")
        apply_proposal(self.roster, proposal)
        self._pool.add_proposal(proposal, self.services.own_index)

    def give_verdict(self, tally: Tally, verdict: Verdict) -> None:
        """Sign the owner's approval or veto. An approval is final, except that a proposer can withdraw."""
        if verdict is Verdict.VETO:
            if any(item.certificate for item in self._list_variants(tally)):
                raise ConflictError("cannot veto the proposal: a quorum has approved it")
        elif tally.is_withdrawn:
            raise ConflictError("cannot approve the proposal: its proposer has withdrawn it")
        elif (reason := tally.review_proposal()[1]) and not tally.needs_quorum():
            raise ConflictError(f"cannot approve the proposal: {reason}")
        self._sign_verdict(tally, verdict)

    def find_variant(self, tally: Tally) -> Tally | None:
        """Return the tally of `tally.variant`. An operator's verdict on either one applies to both."""
        is_rotation = tally.proposal.authority is Authority.OWN_KEY
        return None if is_rotation else self.tallies.get(tally.variant.proposal_id)

    def find_applied_variant_id(self, id_prefix: str) -> bytes | None:
        """Return the ID of the variant that a version has applied in place of the proposal `id_prefix`."""
        return self._pool.storage.find_applied_variant_id(id_prefix)

    def handle_round(self) -> None:
        if self._is_stopped:
            return
        self._pool.gossip.handle_round()
        now_seconds, can_review = self.services.host.get_unix_seconds(), True
        for tally in sorted(self.tallies.values(), key=self._get_review_priority, reverse=True):
            if now_seconds >= tally.proposal.expires_at:
                self._pool.remove_proposal(tally.proposal)
            elif self._get_review_priority(tally) and (tally.is_reviewed or can_review):
                can_review &= tally.is_reviewed  # A review takes time in proportion to the roster.
                applies = tally.review_proposal()[1] is None
                self._update_veto_period(tally)
                if applies and self._is_approval_due(tally) and self._veto_check.has_all_vetoes(tally):
                    self._sign_opinion(tally, Verdict.APPROVAL)
                    self._advance_tally(tally)
                elif self._may_propose_variant(tally) and tally.needs_quorum():
                    self._propose_variant(tally)
        self._sign_seed()

    def handle_link_loss(self, peer: int) -> None:
        if self.tallies:
            self._pool.gossip.request_sync(peer)

    def handle_peer_change(self, peer: int) -> None:
        if self.services.failure_detector.peers[peer].is_down:
            self.handle_link_loss(peer)

    def _resume_proposal(self, proposal: Proposal) -> None:
        """After a key rotation, the member signs its proposals and its owner's verdicts again."""
        identity, tally = self.services.identity, self._pool.storage.load_tally(self.roster, proposal)
        is_own = proposal.proposer == identity.name and tally.own_verdict is not None
        if is_own and proposal.authority is not Authority.OWN_KEY:
            tally.proposal = sign_proposal(proposal, identity)
        if tally.proposal.is_signed(self.roster):
            self.tallies[tally.proposal_id] = tally
            self._pool.veto_history.apply_vetoes(tally)
            for name in tally.list_names(Verdict.VETO) - tally.earlier_vetoers:  # Release 0.5.0 stored these.
                self._pool.veto_history.add_veto(tally, name, self.tallies.values())
            self._restore_own_opinion(tally)
            self._advance_tally(tally)
        elif tally.veto_period_started_at is not None:  # It is not listed until its proposer signs it again.
            self._pool.storage.write_veto_period_start(tally, None)

    def _list_variants(self, tally: Tally) -> list[Tally]:
        return [item for item in (tally, self.find_variant(tally)) if item]

    def _sign_verdict(self, tally: Tally, verdict: Verdict) -> None:
        for item in self._list_variants(tally):
            self._pool.storage.write_own_verdict(item, verdict)
            self._sign_opinion(item, verdict)
            self._advance_tally(item)

    def _may_propose_variant(self, tally: Tally) -> bool:
        return (
            tally.proposal.authority is Authority.BOARD
            and tally.proposal.proposer == self.services.identity.name
            and tally.own_verdict is Verdict.APPROVAL
            and self.find_variant(tally) is None
        )

    def _propose_variant(self, tally: Tally) -> None:
        """The nodes' own approvals for the board must not pass its limits, so the quorum signs another ID."""
        if self._pool.has_quota(proposal := sign_proposal(tally.variant, self.services.identity)):
            self.give_verdict(self._pool.add_proposal(proposal, self.services.own_index), Verdict.APPROVAL)

    def _restore_own_opinion(self, tally: Tally) -> None:
        variant = self.find_variant(tally) if tally.proposal.authority is Authority.MEMBERS else None
        if tally.own_verdict is None and variant is not None and variant.own_verdict is not None:
            self._pool.storage.write_own_verdict(tally, variant.own_verdict)
        if tally.own_verdict is not None:
            self._sign_opinion(tally, tally.own_verdict)
        self._restore_withdrawal(tally)

    def _restore_withdrawal(self, tally: Tally) -> None:
        """A restored disk can lack the owner's withdrawal, and would repeat the proposal for a quorum."""
        is_own = tally.proposal.proposer == self.services.identity.name
        if is_own and tally.is_withdrawn and tally.own_verdict is not Verdict.VETO:
            self._sign_verdict(tally, Verdict.VETO)

    def _handle_inventory(self, peer: int, inventory: ProposalInventory) -> None:
        if self._accepts_frames(peer):
            self._pool.gossip.add_inventory(peer, inventory)
            self._veto_check.record_inventory(peer, inventory, self.tallies.values())

    def _handle_update(self, peer: int, update: ProposalUpdate) -> None:
        if not self._accepts_frames(peer):
            return
        is_known = update.proposal_id in self.tallies
        try:
            if self._pool.receive_update(peer, update) and update.has_more:
                self._pool.gossip.request_sync(peer)
        finally:  # The items before an invalid one are kept.
            if tally := self.tallies.get(update.proposal_id):
                if not is_known:
                    self._restore_own_opinion(tally)
                self._restore_withdrawal(tally)
                self._advance_tally(tally)

    def _accepts_frames(self, peer: int) -> bool:
        if peer not in self.services.neighbors:
            raise ProtocolViolationError(f"member {peer} exchanges roster proposals but is not a neighbor")
        return not self._is_stopped

    def _sign_opinion(self, tally: Tally, verdict: Verdict) -> None:
        identity, own_index = self.services.identity, self.services.own_index
        if own_index not in tally.opinions[verdict]:
            vote = identity.sign_vote(tally.proposal_id) if verdict is Verdict.APPROVAL else b""
            opinion = Opinion(verdict, vote, b"")
            opinion = replace(opinion, signature=identity.sign(opinion.compute_statement(tally.proposal_id)))
            self._pool.add_opinion(tally, own_index, opinion, own_index)

    def _advance_tally(self, tally: Tally) -> None:
        self._update_veto_period(tally)
        if (
            tally.certificate is None
            and not tally.is_withdrawn
            and (certificate := tally.create_certificate())
        ):
            self._pool.add_certificate(tally, certificate, self.services.own_index)
        if tally.certificate is not None:
            self._sign_seed()
            if tally.find_amendment():
                self._notify_listeners()

    def _update_veto_period(self, tally: Tally) -> None:
        """It starts no review, so that a frame costs no time in proportion to the roster."""
        is_eligible = has_board_approval(tally) and not is_vetoed(tally)
        if is_eligible and not tally.is_reviewed:
            return
        is_running = is_eligible and tally.review_proposal()[1] is None
        if is_running != (tally.veto_period_started_at is not None):
            started_at = self.services.host.get_unix_seconds() if is_running else None
            self._pool.storage.write_veto_period_start(tally, started_at)

    def _get_review_priority(self, tally: Tally) -> int:
        """Return 3 for a due approval, 2 to start a veto period, 1 for another check, and else 0."""
        if self._is_approval_due(tally):
            return 3
        if tally.certificate or tally.is_withdrawn or is_vetoed(tally) or not has_board_approval(tally):
            return int(self._may_propose_variant(tally))
        return 2 if tally.veto_period_started_at is None else 1

    def _is_approval_due(self, tally: Tally) -> bool:
        if tally.certificate or any(self.services.own_index in item for item in tally.opinions.values()):
            return False
        if self.services.identity.name in tally.earlier_vetoers:
            return False
        now_seconds = self.services.host.get_unix_seconds()
        approval_time = find_approval_time(tally, now_seconds)
        return approval_time is not None and approval_time <= now_seconds

    def _list_approved(self) -> list[Tally]:
        approved = (tally for tally in self.tallies.values() if tally.certificate)
        return sorted(approved, key=lambda tally: (tally.proposal.created_at, tally.proposal_id))

    def _sign_seed(self) -> None:
        """Sign the seed of the oldest approved proposal, unless some amendment is complete."""
        own_index, approved = self.services.own_index, self._list_approved()
        seed_sets = list_seed_sets(self.roster) if approved else []
        rank = next((index for index, signers in enumerate(seed_sets) if own_index in signers), None)
        if rank is None or self.list_amendments():
            return
        tally = next((item for item in approved if item.review_proposal()[1] is None), None)
        if tally is None or own_index in tally.seeds:
            return
        round_trip_count = self.services.clock.count_round_trips()
        if self._seeded_id != tally.proposal_id:
            self._seeded_id, self._seeded_at_round_trips = tally.proposal_id, round_trip_count
        if round_trip_count >= self._seeded_at_round_trips + rank * SEED_SET_DELAY_ROUND_TRIPS:
            signature = self.services.identity.sign_vote(
                compute_seed_statement(self.roster, tally.proposal_id)
            )
            self._pool.add_seed(tally, own_index, signature, own_index)
            if tally.find_amendment():
                self._notify_listeners()

    def _notify_listeners(self) -> None:
        for listener in self.amendment_listeners:
            listener()
