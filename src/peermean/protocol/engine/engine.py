"""One member under one roster: it connects the sessions to the runtime. `owner` takes the requests."""

from collections.abc import Iterable

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.counted_versions import CountedVersionQuery
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.components.runtime import Runtime
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core import frames
from peermean.protocol.core.host import Host
from peermean.protocol.core.quorum import HONEST_MAJORITY_COUNT, decode_bitmap
from peermean.protocol.engine.chain_link import ChainLink
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.light_service import LightService
from peermean.protocol.engine.observations import ObservationRecorder
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.engine.repair import reset_unrepairable_store
from peermean.protocol.engine.status import MISSING_VOTE_MESSAGE, RECOVERY_MESSAGE
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.proposals.component import ProposalComponent


class Engine(Runtime):
    lifecycle_class = SessionLifecycle
    owner_class = OwnerApi

    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        reset_unrepairable_store(host)
        super().__init__(roster, identity, host, lineage)
        lifecycle = self.lifecycle_class(self.services)
        self.owner = self.owner_class(self.services, lifecycle)
        self.lifecycle, self.router, self.chain = lifecycle, lifecycle.router, lifecycle.chain
        self.proposals = ProposalComponent(self.services)
        self.add_components(self.proposals)
        self.add_request_handlers(
            {
                frames.OutcomeRequest: lifecycle.outcome_exchange.handle_request,
                frames.HistoryRequest: lifecycle.history_exchange.handle_request,
                frames.HistoryRecordRequest: lifecycle.history_exchange.handle_request,
                frames.Inventory: lifecycle.catch_up.handle_inventory,
                frames.AnnouncementRequest: lifecycle.catch_up.handle_announcement_request,
                frames.AnnouncementReply: lifecycle.handle_announcement_reply,
                frames.PeriodRequest: lifecycle.backfill.handle_request,
                frames.PeriodReply: lifecycle.handle_period_reply,
                frames.ForkRequest: lifecycle.catch_up.handle_fork_request,
                frames.OutcomeQuery: lifecycle.outcome_poll.handle_query,
                frames.MissingOutcome: lifecycle.outcome_poll.handle_report,
            }
        )
        self.add_frame_handlers(
            {
                frames.Close: lifecycle.handle_close,
                frames.JointClose: lifecycle.handle_joint_close,
                frames.Finished: lifecycle.handle_finished,
                frames.OutcomeReply: lifecycle.handle_outcome_reply,
                frames.HistoryReply: lifecycle.history_exchange.handle_reply,
                frames.HistoryOffer: lifecycle.history_exchange.handle_offer,
                frames.ReplyChunk: lifecycle.downloader.handle_chunk,
                frames.ChunkAcknowledgement: lifecycle.uploader.handle_acknowledgement,
                frames.ReplicationQuery: lifecycle.replication.handle_query,
                frames.ReplicationAnswer: lifecycle.replication.handle_answer,
            }
        )

        self.link = ChainLink(self.chain, self.lifecycle, self.owner)
        self.chain.decision_listeners.append(self._confirm_disk)
        self.chain.others.list_amendments = self.proposals.list_amendments
        self.proposals.amendment_listeners.append(self.chain.queue_update)
        self.add_components(self.chain.others.exchange, self.chain.others.renewals, self.link)
        self.add_components(*self.chain.pipeline.components, self.chain.pool, self.chain.inputs)
        self.add_components(counted_versions := self.chain.inputs.counted_versions)
        self.add_request_handlers({CountedVersionQuery: counted_versions.handle_query})
        self.chain.pipeline.snapshots.summand_listeners.append(self.chain.inputs.retain_counted_versions)
        self.add_components(ObservationRecorder(self.services, self.lifecycle.registry, self.chain.sessions))
        self.add_components(LightService(self.chain), self.chain.abstentions, self.chain.loss_confirmations)
        self.add_components(self.chain.barrier, self.chain.admission_requests, self.chain.pending_requests)
        self.add_components(self.chain.skips, self.chain.reopening)
        self.chain.reopening.has_all_decisions = self._has_all_decisions
        self.chain.reopening.on_acceptance = lifecycle.inventory.publish_inventory
        self.owner.input_listeners += self.chain.request_admissions, self.chain.pending_requests.send_report

    @property
    def is_active(self) -> bool:
        return self.chain.is_active or self.lifecycle.is_fetching or super().is_active

    @property
    def is_retired(self) -> bool:
        """Whether the chain has ended. The engine then only answers, and has no timers, probes or checks."""
        return self.services.lineage.is_retired(self.services.roster.version)

    @property
    def has_finished_all_work(self) -> bool:
        lifecycle, services = self.lifecycle, self.services
        is_changing_roster = (
            self.proposals.tallies or services.lineage.candidates or self.chain.succession.seal
        )
        return (
            not (lifecycle.registry.unfinished or lifecycle.outcomes.is_incomplete or is_changing_roster)
            and services.vote_witnesses.can_vote
            and self.chain.others.exchange.has_all_summaries
            and self.owner.is_ready
            and lifecycle.is_caught_up()
        )

    def describe_stall(self) -> str | None:
        """Return why this member does not help the chain to run new sessions, or None if it does."""
        if self.chain.is_recovering:
            return RECOVERY_MESSAGE
        return MISSING_VOTE_MESSAGE if self.chain.is_head_missing_own_vote else None

    def start(self) -> None:
        self.lifecycle.start()
        if self.is_retired:
            self._clock.suspend_rounds()
            if self.chain.succession.gap:  # The neighbors answer with any result that has returned since.
                self.lifecycle.inventory.publish_inventory()
        else:
            super().start()

    def receive_frames(self, peer: int, encoded_frames: Iterable[bytes]) -> None:
        if encoded_frames:
            self._clock.resume_rounds()
        super().receive_frames(peer, encoded_frames)

    def handle_link_loss(self, peer: int) -> None:
        super().handle_link_loss(peer)
        self.lifecycle.handle_link_loss(peer)

    def _route_instance_frame(
        self, sender: int, frame: frames.InstanceFrame | frames.Relayed, size: int
    ) -> None:
        self.router.handle_frame(sender, frame, size)

    def _synchronize_neighbor(self, neighbor: int) -> None:
        super()._synchronize_neighbor(neighbor)
        self.lifecycle.inventory.send_inventory(neighbor)
        self.lifecycle.replication.repeat_queries(neighbor)

    def _handle_peer_change(self, peer: int) -> None:
        super()._handle_peer_change(peer)
        self.router.handle_peer_change(peer)

    def _handle_storage_checked(self) -> None:
        super()._handle_storage_checked()
        self.chain.queue_update()

    def _has_all_decisions(self) -> bool:
        """Few neighbors of an old roster version may be left, and expelled or light ones never report."""
        catch_up, signers = self.lifecycle.catch_up, self.services.lineage.find_signers(self.services.roster)
        remaining_count = sum(peer in signers.records for peer in self.services.neighbors)
        has_reports = len(catch_up.peer_inventories) >= min(HONEST_MAJORITY_COUNT, remaining_count)
        return has_reports and catch_up.has_all_decisions(self.chain.next_slot_number)

    def _abandon_check(self, detector: RollbackDetector) -> None:
        if self.lifecycle.is_caught_up():
            # Nobody acts in a slot before a session or a proposal has reached it. A resumption slot
            # follows the loss, and decides nothing about a session.
            begun_slot_number = self.chain.next_slot_number - (not self.chain.is_head_active)
            detector.abandon_check(
                begun_slot_number,
                self.chain.unfinished_slot_number,
                self.chain.admission_slot_number,
                self.lifecycle.repair.has_unchecked_inputs,
                self.services.rollback_detector.is_jointly_restored,
            )

    def _handle_round(self) -> None:
        if (self.is_retired or self._is_dormant()) and not (self.lifecycle.is_fetching or super().is_active):
            self._request_counts.clear()
            self.lifecycle.uploader.handle_round()
            self._clock.set_active(False)
            self._clock.suspend_rounds()
        else:
            super()._handle_round()

    def _is_dormant(self) -> bool:
        """A chain that a file has replaced can still get a session, if its quorum returns."""
        return (
            self.chain.head.agreement.rules.amendments.is_seal_suspended()
            and not (self.chain.is_active or self.lifecycle.registry.skipped)
            and not self.lifecycle.outcomes.list_lost_ids()
        )

    def _notify_round(self) -> None:
        self.lifecycle.handle_round()
        super()._notify_round()

    def _confirm_disk(self, number: int, decision: Decision, value: SlotValue) -> None:
        """A disk that has voted for a slot before the seal replaces none that has run the next chain.

        After a gap most disks are replaced, and too few would witness in the next chain. So it suffices to
        have seen a slot's proposal before that chain's start.
        """
        services = self.services
        if value.succession.gap and self.chain.slots[number].agreement.proposed_views:
            if not any(services.lineage.iterate_later_chains(services.roster.version)):
                services.rollback_detector.confirm_replaced_disk(number)
            return
        is_superseded = value.succession.seal or services.lineage.find_next_chain_version(
            services.roster.version
        )
        signers = decode_bitmap(decision.certificate.signers, services.roster.member_count)
        if signers[services.own_index] and not is_superseded:
            services.vote_witnesses.handle_certified_vote(number)
