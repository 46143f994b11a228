"""All roles of one member in the entry protocol, as one component of its engine."""

from collections.abc import Callable, Sequence
from functools import partial
from operator import attrgetter
from typing import Any

from peermean.crypto.circuit import Witness
from peermean.crypto.sharing.commitment import Role
from peermean.protocol.components.component import Component, FrameHandler, FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.entry import frames
from peermean.protocol.entry.calls import Call
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.distribution import Distributions
from peermean.protocol.entry.early_shares import EarlyShares
from peermean.protocol.entry.guard import RequestGuard
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.holder import ShareHolder
from peermean.protocol.entry.issuer import Issuer
from peermean.protocol.entry.lane_masks import LaneMasks
from peermean.protocol.entry.offset_server import OffsetServer
from peermean.protocol.entry.prekey_directory import PrekeyNotice, PrekeyQuery
from peermean.protocol.entry.registers import Registers
from peermean.protocol.entry.stale_sessions import StaleSessions
from peermean.protocol.entry.submitter import Submitter
from peermean.protocol.entry.verifier import Verifier
from peermean.protocol.entry.version_floors import VersionFloors
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.protocol.register.writer import InputRecord
from peermean.protocol.services import Services


class EntryComponent(Component):
    submitter_class = Submitter
    issuer_class = Issuer
    holder_class = ShareHolder
    verifier_class = Verifier
    lane_masks_class = LaneMasks

    def __init__(self, services: Services) -> None:
        super().__init__(services)
        context = self.context = EntryContext(services)
        self.channel = context.channel
        self.guard = RequestGuard(services)
        self.distributions = Distributions(context)
        self.submitter = self.submitter_class(context, self.distributions)
        self.reader = self.submitter.reader
        self.issuer = self.issuer_class(context, self.distributions)
        self.registers = Registers(context)
        self.floors = VersionFloors(context)
        self.stale_sessions = StaleSessions(context, self.registers)
        self.holder = self.holder_class(context, self.registers, self.floors)
        self.shares = self.holder.shares
        self.offset_server = OffsetServer(context)
        self.verifier = self.verifier_class(context, self.offset_server)
        self.lane_masks = self.lane_masks_class(context, self.distributions, self.registers.is_frozen)
        self.floors.listeners += [
            self.registers.raise_floor,
            self.shares.delete_versions,
            self.offset_server.store.delete_versions,
            self.issuer.raise_floor,
        ]
        self.holder.share_listeners.append(self._record_share)
        self._missed_slot_number = -1
        """The last slot that was decided before this process saw one being proposed."""
        self._has_observed_slot = False
        guard_handler = partial(self.guard.wrap_handler, get_subject=attrgetter("header.digest"))
        handle_share = guard_handler(self.guard.limit_rate(self.holder.handle_share))
        self._early_shares = EarlyShares(context, self.registers, handle_share)
        self.registers.join_listeners.append(self._early_shares.release_ready_shares)
        self.channel.add_handlers(
            {
                frames.MaskOffer: self.submitter.handle_offer,
                frames.Signature: self._handle_signature,
                frames.Share: self._early_shares.receive_share,
                frames.Certify: guard_handler(self.guard.limit_rate(self.verifier.handle_certify)),
                frames.OffsetReply: guard_handler(self.holder.handle_offset_reply),
            }
        )

    @property
    def is_active(self) -> bool:
        return self.submitter.is_active or self.reader.is_active or self.lane_masks.is_active

    def get_frame_handlers(self) -> FrameHandlers:
        def wrap(handler: FrameHandler, get_subject: Callable[[Any], bytes]) -> FrameHandler:
            return self.guard.wrap_handler(self.guard.limit_rate(handler), get_subject)

        get_request_id = attrgetter("request_id")
        return {
            frames.KeyOffer: self._handle_key_offer,
            frames.Encrypted: self.channel.handle_encrypted,
            PrekeyQuery: self.context.prekey_directory.handle_query,
            PrekeyNotice: self.context.prekey_directory.handle_notice,
            frames.MaskRequest: wrap(self.issuer.handle_request, get_request_id),
            frames.Challenge: wrap(self.issuer.handle_challenge, get_request_id),
            frames.MaskRelease: self.issuer.handle_release,
            frames.Receipt: self._handle_receipt,
            frames.EvidenceRequest: self.distributions.handle_evidence_request,
            frames.PrepareWithdrawal: wrap(
                self.registers.handle_prepare_withdrawal, attrgetter("signed.version.digest")
            ),
            frames.Register: wrap(self._handle_register, attrgetter("entry.signed.version.digest")),
            frames.RegisterReply: self.submitter.handle_reply,
            frames.RegisterQuery: wrap(self.registers.handle_query, attrgetter("nonce")),
            frames.RegisterAnswer: self.reader.handle_answer,
            frames.RowQuery: wrap(self.registers.handle_row_query, attrgetter("nonce")),
            frames.RowAnswer: self.submitter.floor_rounds.handle_answer,
            frames.FloorNotice: wrap(self.floors.handle_notice, attrgetter("nonce")),
            frames.FloorReceipt: self.submitter.floor_rounds.handle_receipt,
            frames.Rejection: self._handle_rejection,
            frames.OffsetOffer: wrap(self.holder.handle_offset_offer, lambda offer: b""),
            frames.OffsetRequest: self.offset_server.handle_request,
            frames.LaneMaskQuery: self.lane_masks.handle_query,
            frames.LaneMaskNotice: wrap(self.lane_masks.handle_notice, lambda notice: b""),
        }

    def open_session(self, session: AdmittedSession) -> None:
        """Accept entries for `session`. Call it at the admission, and after each restart before `start`."""
        if session.session_id not in self.context.sessions:
            self.context.sessions[session.session_id] = session
            self.registers.open_session(session)
            self.floors.open_session(session.session_id)
            self.lane_masks.open_session(session.session_id)
            self._read_register_if_lost(session)
            self._early_shares.release_ready_shares()

    def handle_decision(self, slot_number: int, is_observed: bool) -> None:
        """Call it when the head advances. `is_observed` tells whether this process saw the slot's proposal.

        A disk that was replaced may have been used in any session that was admitted before such a slot.
        """
        self._has_observed_slot |= is_observed
        if not self._has_observed_slot:
            self._missed_slot_number = slot_number
        if is_observed:
            self.registers.handle_observed_slot(slot_number)
            self.stale_sessions.handle_observed_slot(slot_number)

    def finish_session(self, session_id: bytes) -> None:
        """Delete everything of a session at its outcome, and end its calls."""
        for role in (
            self.submitter,
            self.reader,
            self.issuer,
            self.registers,
            self.floors,
            self.holder,
            self.verifier,
            self.lane_masks,
        ):
            role.finish_session(session_id)
        self.offset_server.store.delete_session(session_id)
        self.context.finish_session(session_id)

    def submit_input(
        self,
        session_id: bytes,
        build_witness: Callable[[], Witness],
        rank: Rank,
        on_result: Callable[[WriteResult], None],
        allows_repeat: bool = False,
        input_digest: bytes | None = None,
    ) -> Callable[[], None]:
        """Write an input or a correction. Return a function that ends the call; a pending input continues.

        `on_result` gets one result other than RETRY, never synchronously. SUPERSEDED includes an automatic
        call that may not replace the session's version. Raise LimitExceededError if too many calls wait.
        """
        return self.submitter.add_call(
            Call(session_id, build_witness, rank, allows_repeat, on_result, input_digest)
        )

    def withdraw_input(
        self,
        session_id: bytes,
        on_result: Callable[[WriteResult], None],
        rank: Rank = Rank.MANUAL,
        input_digest: bytes | None = None,
    ) -> Callable[[], None]:
        """Like `submit_input`. The withdrawal is written even if this disk knows no input."""
        return self.submitter.add_call(Call(session_id, None, rank, False, on_result, input_digest))

    def get_input(self, session_id: bytes) -> InputRecord:
        return self.submitter.writer.get_input(session_id)

    def start(self) -> None:
        self.context.prekey_store.start()
        self.registers.handle_disk_check()
        self.submitter.start()
        self.offset_server.start()
        for session_id in self.context.sessions:
            self.reader.read_register(session_id)

    def handle_round(self) -> None:
        self.channel.handle_round()
        self.context.prekey_directory.handle_round()
        self.context.prekey_store.handle_round()
        for role in (
            self.submitter,
            self.reader,
            self.issuer,
            self.holder,
            self.verifier,
            self.offset_server,
            self.lane_masks,
        ):
            role.handle_round()

    def handle_link_loss(self, peer: int) -> None:
        self.channel.handle_link_loss(peer)
        self.context.prekey_directory.handle_link_loss(peer)

    def handle_peer_change(self, peer: int) -> None:
        self.context.prekey_directory.synchronize_neighbors()

    def handle_disk_check(self) -> None:
        self.registers.handle_disk_check()
        for session in self.context.sessions.values():
            self._read_register_if_lost(session)

    def _read_register_if_lost(self, session: AdmittedSession) -> None:
        """A request is acknowledged without the witnesses, so their records need not cover its session."""
        detector, slot_number = self.services.rollback_detector, session.slot_number
        if (
            detector.loss_cause
            or slot_number <= self._missed_slot_number
            or detector.is_state_lost(slot_number)
        ):
            self.reader.read_register(session.session_id)

    def _record_share(self, sharing_id: SharingId, session_ids: Sequence[bytes]) -> None:
        if sharing_id.role in (Role.INPUT, Role.MASK):
            self.submitter.load.record_share(session_ids)
        if sharing_id.role is Role.INPUT:
            self.submitter.load.record_input_share(sharing_id.version_digest)

    def _handle_register(self, peer: int, frame: frames.Register) -> None:
        self.registers.handle_register(peer, frame)
        if peer != self.services.own_index:
            self.submitter.load.record_peer_registration(frame.entry.signed.version.digest)

    def _handle_key_offer(self, peer: int, offer: frames.KeyOffer) -> None:
        self.channel.handle_key_offer(peer, offer)
        self.context.probes.record_answer(peer)

    def _handle_receipt(self, holder: int, receipt: frames.Receipt) -> None:
        self.distributions.handle_receipt(holder, receipt)
        self.submitter.handle_reply(holder, receipt)

    def _handle_signature(self, verifier: int, frame: frames.Signature) -> None:
        self.submitter.handle_signature(verifier, frame)
        self.lane_masks.handle_signature(verifier, frame)

    def _handle_rejection(self, peer: int, rejection: frames.Rejection) -> None:
        self.guard.record_rejection(peer, rejection)
        self.distributions.handle_rejection(peer, rejection)
        self.submitter.handle_rejection(peer, rejection)
