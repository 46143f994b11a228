"""Accuses honest members: of false shares, of invalid proofs, and of failing as coordinators.

It requests the disclosure of each input that it holds a share of, with a fraud proof for its true share. As a
verifier it rejects every header. It asks to skip each neighbor's view, and announces a far later one.
Defense: holders recompute the accuser's share before they disclose. The other claims need F + 1 members.
"""

from msgspec.msgpack import encode

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.fraud import FraudProof
from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.consensus.views import MAX_VIEW, VIEW_WINDOW, ViewNotice
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.frames import Cause, Certify, Rejection, Signature
from peermean.protocol.entry.header import SharingId
from peermean.protocol.register.versions import Entry
from peermean.protocol.repair.exchange import FetchKey, FetchRequest, Kind
from peermean.testing.cheaters._engine import InterceptingCheater, record_attack
from peermean.testing.cheaters._leadership import create_slot_class

ASKED_HOLDER_COUNT = 3


class _Agreement(AgendaAgreement):
    def handle_view(self, view: int, leader: int) -> None:
        super().handle_view(view, leader)
        context, clock = self.context, self.consensus.clock
        context.multicast(context.neighbors, ViewNotice(self.role, MAX_VIEW - 1, is_ready=True))
        for skipped_view in range(view, view + VIEW_WINDOW):
            if clock.get_leader(skipped_view) != context.own_index:
                clock.request_skip(skipped_view)


class CheatingEngine(InterceptingCheater):
    slot_class = create_slot_class(_Agreement)

    def start(self) -> None:
        self.entry.registers.entry_listeners.append(self._request_disclosures)
        super().start()

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        if isinstance(frame, Signature):
            rejection = Rejection(
                frame.version_digest, Certify.__name__, Cause.INVALID, "the proof is invalid"
            )
            self.services.send_frame(peer, rejection)
            return None
        return frame

    def _request_disclosures(self, shard_index: int, entry: Entry) -> None:
        session_id, digest = entry.signed.session_ids[0], entry.signed.version.digest
        source = self.entry.shares.read_source(session_id, SharingId(digest, Role.INPUT))
        if source is None:
            return
        index, offset = next(iter(source.offsets.items()))
        if (key := self.entry.context.prekey_store.find_key(offset.prekey)) is None:
            return
        record_attack(self.services)
        sharing, possession_proof = source.sharing, source.sharing.commitment.possession_proof
        exchange_proof = key.prove_shared_secret(
            sharing.commitment.one_time_key, possession_proof, sharing.digest
        )
        proof = FraudProof(index, source.session_index, offset, possession_proof, exchange_proof)
        request = FetchRequest(((FetchKey(Kind.DISCLOSURE, session_id, shard_index, digest), encode(proof)),))
        holders = self.chain.pipeline.repair.exchange.list_other_holders(shard_index)
        self.services.multicast_frame(self.random.sample(holders, ASKED_HOLDER_COUNT), request)
