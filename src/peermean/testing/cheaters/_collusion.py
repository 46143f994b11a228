"""The entry component of a coalition's member: it confirms and signs everything, valid or not."""

from collections.abc import Callable

from peermean.crypto.circuit import Witness
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.receipts import compute_receipt_subject, create_receipt
from peermean.decoding import ProtocolViolationError
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.frames import Certify, Receipt, Share, Signature
from peermean.protocol.entry.header import SharingId, compute_certificate_statement, verify_header
from peermean.protocol.entry.holder import ShareHolder
from peermean.protocol.entry.verifier import Verifier
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.testing.cheaters._engine import record_attack


class ColludingHolder(ShareHolder):
    """Gives a receipt for a false share too."""

    def handle_share(self, dealer: int, frame: Share) -> None:
        header, roster = frame.header, self._context.roster
        sharing, statement = self._verify_frame(frame)
        try:
            super().handle_share(dealer, frame)
        except ProtocolViolationError:
            reply = self._registers.prepare_version(header.signed) if frame.role is Role.INPUT else None
            subject = compute_receipt_subject(sharing, statement, frame.joint_fingerprints, header.digest)
            mac_keys = self._context.get_mac_keys(header.scope.get_verifier_shard_index(roster))
            tags = {index: create_receipt(subject, index, mac_keys) for index in frame.offsets}
            self._services.send_frame(dealer, Receipt(SharingId(header.digest, frame.role), tags, reply))


class ColludingVerifier(Verifier):
    """Signs every header at once, and stores no offset for the holders that lack their share."""

    def handle_certify(self, dealer: int, frame: Certify) -> None:
        header, roster = frame.header, self._context.roster
        verify_header(roster, header)
        statement = compute_certificate_statement(roster, header.digest, header.scope.is_lane_mask)
        signature = Signature(header.digest, self._services.identity.sign(statement))
        self._context.channel.send_encrypted(header.scope.owner, signature)


class ColludingEntry(EntryComponent):
    holder_class: type[ShareHolder] = ColludingHolder
    verifier_class: type[Verifier] = ColludingVerifier


class ForgingEntry(ColludingEntry):
    """Writes `forge_witness` to each session at once, and again in place of each of its owner's inputs."""

    def forge_witness(self, session: AdmittedSession) -> Witness:
        return session.layout.create_extreme_witness()

    def open_session(self, session: AdmittedSession) -> None:
        super().open_session(session)
        self.submit_input(
            session.session_id, session.layout.create_extreme_witness, Rank.STANDING, lambda _: None
        )

    def submit_input(
        self,
        session_id: bytes,
        build_witness: Callable[[], Witness],
        rank: Rank,
        on_result: Callable[[WriteResult], None],
        allows_repeat: bool = False,
        input_digest: bytes | None = None,
    ) -> Callable[[], None]:
        def build_forged_witness() -> Witness:
            record_attack(self.services)
            return self.forge_witness(self.context.sessions[session_id])

        return super().submit_input(session_id, build_forged_witness, rank, on_result, allows_repeat)
