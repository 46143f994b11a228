"""The holder: it checks and stores its shares, from their dealers or later from the verifiers."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.holder import FalseShareError, accept_share, derive_holder_seeds, repair_share
from peermean.crypto.sharing.key_exchange import verify_possession_proof
from peermean.crypto.sharing.offsets import Offset
from peermean.crypto.sharing.receipts import compute_receipt_subject, create_receipt
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import PROBE_INTERVAL_SECONDS
from peermean.protocol.entry.context import EntryContext, RefusalError
from peermean.protocol.entry.frames import (
    MAX_IDS_PER_FRAME,
    Cause,
    OffsetOffer,
    OffsetReply,
    OffsetRequest,
    Receipt,
    Share,
)
from peermean.protocol.entry.header import Header, SharingId, verify_header
from peermean.protocol.entry.registers import Registers
from peermean.protocol.entry.share_store import DerivedShare, ShareStore
from peermean.protocol.entry.store import get_budget
from peermean.protocol.entry.version_floors import VersionFloors


class ShareHolder:
    def __init__(self, context: EntryContext, registers: Registers, floors: VersionFloors) -> None:
        self.shares = ShareStore(context.services.host, context.roster)
        self.share_listeners: list[Callable[[SharingId, Sequence[bytes]], None]] = []
        """Called with the session IDs after parts of a sharing are stored, also false ones."""
        self._context = context
        self._services = context.services
        self._registers = registers
        self._floors = floors
        self._certified_ids: set[SharingId] = set()
        """Those of `request_shares` that have not arrived. The budget does not apply to them."""
        self._requested_at_seconds: dict[SharingId, float] = {}
        """Those that were lately requested from a verifier. The other verifiers' offers are then declined."""

    def request_shares(self, verifier: int, sharing_ids: Sequence[SharingId]) -> None:
        """Ask a signer once for the own shares of certified sharings. `share_listeners` learn of each."""
        self._certified_ids.update(sharing_ids)
        self._requested_at_seconds.update(dict.fromkeys(sharing_ids, self._services.clock.get_seconds()))
        self._context.channel.offer_key(verifier)
        for start in range(0, len(sharing_ids), MAX_IDS_PER_FRAME):
            request = OffsetRequest(tuple(sharing_ids[start : start + MAX_IDS_PER_FRAME]))
            self._services.send_frame(verifier, request)

    def finish_session(self, session_id: bytes) -> None:
        self.shares.delete_session(session_id)
        self._certified_ids.clear()  # The repair repeats its requests for the other sessions.

    def handle_round(self) -> None:
        if requests := self._requested_at_seconds:
            limit_seconds = self._services.clock.get_seconds() - PROBE_INTERVAL_SECONDS
            self._requested_at_seconds = {key: at for key, at in requests.items() if at > limit_seconds}

    def handle_share(self, dealer: int, frame: Share) -> None:
        header, roster = frame.header, self._context.roster
        sharing, statement = self._verify_frame(frame)
        if dealer != header.scope.get_dealer(frame.role):
            raise ProtocolViolationError(f"member {dealer} is not the dealer of the share")
        if not self._context.fraudulent_dealers.isdisjoint((dealer, header.scope.owner)):
            raise RefusalError(Cause.INVALID, "a fraud proof shows that the dealer has dealt a false share")
        batch = self._context.verify_terms(header.scope)
        reply = self._registers.prepare_version(header.signed) if frame.role is Role.INPUT else None
        if reply is None:
            self._check_budget(header, frame.role)
        elif not reply.is_accepted:
            self._registers.send_reply(dealer, reply)
            return
        fingerprints, shares = frame.joint_fingerprints, {}
        for index, offset in frame.offsets.items():
            seeds = self._derive_seeds(sharing, index, offset)
            path = frame.fingerprint_paths.get(index, b"")
            values = accept_share(sharing, index, seeds, offset, batch, statement, fingerprints, path)
            shares[index] = DerivedShare(seeds, offset, values)
        self._store_shares(header, sharing, shares, self._list_missing_sessions(header, frame.role))
        subject = compute_receipt_subject(sharing, statement, fingerprints, header.digest)
        mac_keys = self._context.get_mac_keys(header.scope.get_verifier_shard_index(roster))
        tags = {index: create_receipt(subject, index, mac_keys) for index in shares}
        receipt = Receipt(SharingId(header.digest, frame.role), tags, reply)
        self._services.clock.call_when_durable(partial(self._services.send_frame, dealer, receipt))

    def handle_offset_offer(self, verifier: int, offer: OffsetOffer) -> None:
        offered = offer.sharing_ids
        if len(offered) > MAX_IDS_PER_FRAME or any(len(key.version_digest) != DIGEST_SIZE for key in offered):
            raise ProtocolViolationError(f"an offer must have at most {MAX_IDS_PER_FRAME} valid sharing IDs")
        stored_ids = tuple(filter(self.shares.has_record, offered))
        missing_ids = tuple(sorted(set(offered).difference(stored_ids, self._requested_at_seconds)))
        self._requested_at_seconds.update(dict.fromkeys(missing_ids, self._services.clock.get_seconds()))
        request = OffsetRequest(missing_ids, stored_ids)
        self._services.clock.call_when_durable(partial(self._services.send_frame, verifier, request))

    def handle_offset_reply(self, verifier: int, frame: OffsetReply) -> None:
        header, commitment = frame.header, frame.commitment
        session_indexes = [
            index
            for index in self._list_missing_sessions(header, frame.role)
            if not any(_is_omitted(offset, index) for offset in frame.offsets.values())
        ]
        if not session_indexes:
            return
        sharing, _ = self._verify_frame(frame)
        if SharingId(header.digest, frame.role) not in self._certified_ids:
            self._context.verify_terms(header.scope)
            self._check_budget(header, frame.role)
        verify_possession_proof(commitment.one_time_key, commitment.possession_proof, sharing.digest)
        shares = {
            index: self._derive_share(sharing, index, offset, session_indexes)
            for index, offset in frame.offsets.items()
        }
        self._services.counters["entry_shares_from_verifiers"] += 1
        self._store_shares(header, sharing, shares, session_indexes)

    def _verify_frame(self, frame: Share | OffsetReply) -> tuple[Sharing, Statement]:
        statement = verify_header(self._context.roster, frame.header, self._context.services.lineage)
        shard = self._context.get_shard(frame.header.scope, frame.role)
        if tuple(frame.offsets) != shard.share_indexes.get(self._services.own_index):
            raise ProtocolViolationError(
                "the recipient does not hold these share indexes of the owner's shard"
            )
        return frame.header.create_sharing(self._context.roster, frame.role, frame.commitment), statement

    def _check_budget(self, header: Header, role: Role) -> None:
        if not self.shares.has_room(header, role):
            raise RefusalError(Cause.OVER_BUDGET, f"the owner has {get_budget(header)} sharings in a session")

    def _list_missing_sessions(self, header: Header, role: Role) -> list[int]:
        scope = header.scope
        session_ids = self.shares.list_missing_sessions(SharingId(header.digest, role), scope.session_ids)
        missing_ids = self._context.sessions.keys() & session_ids
        if not scope.is_lane_mask:
            missing_ids.difference_update(
                self._floors.list_obsolete_sessions(scope.owner, header.signed.version)
            )
        return [index for index, session_id in enumerate(scope.session_ids) if session_id in missing_ids]

    def _derive_seeds(self, sharing: Sharing, share_index: int, offset: Offset) -> list[bytes]:
        if (key := self._context.prekey_store.find_key(offset.prekey)) is None:
            raise RefusalError(Cause.INVALID, "the holder does not have the secret of the prekey")
        return derive_holder_seeds(sharing, share_index, key, offset.prekey)

    def _derive_share(
        self, sharing: Sharing, share_index: int, offset: Offset, session_indexes: Sequence[int]
    ) -> DerivedShare:
        seeds = self._derive_seeds(sharing, share_index, offset)
        try:
            values = repair_share(sharing, share_index, seeds, offset, session_indexes)
        except FalseShareError:
            self._services.counters["entry_false_shares"] += 1
            values = {}
            for session_index in session_indexes:
                with suppress(FalseShareError):
                    values |= repair_share(sharing, share_index, seeds, offset, [session_index])
        return DerivedShare(seeds, offset, values)

    def _store_shares(
        self,
        header: Header,
        sharing: Sharing,
        shares: dict[int, DerivedShare],
        session_indexes: Sequence[int],
    ) -> None:
        if session_indexes:
            sharing_id = SharingId(header.digest, sharing.context.role)
            self.shares.write_shares(header, sharing, shares, session_indexes)
            self._certified_ids.discard(sharing_id)
            session_ids = [header.scope.session_ids[index] for index in session_indexes]
            for listener in self.share_listeners:
                listener(sharing_id, session_ids)


def _is_omitted(offset: Offset, session_index: int) -> bool:
    """Return whether `offset` has only a digest for the session, which the verifier has then finished."""
    return session_index < len(offset.parts) and len(offset.parts[session_index]) == DIGEST_SIZE
