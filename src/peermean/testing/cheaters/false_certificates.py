"""Registers an input that is out of range under a forged certificate, and sends forged snapshots.

The certificate repeats its own signature under the names of one group. The snapshots are certified ones
without their inputs. As a verifier and as a snapshot's signer, it sends invalid signatures.
Defense: every member verifies each signature of a certificate before it stores or forwards that.
"""

from collections.abc import Callable
from typing import Any

from msgspec.msgpack import encode
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import GROUP_THRESHOLD
from peermean.protocol.chain.pool import CertificateDelivery
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.frames import Register, Share, Signature
from peermean.protocol.entry.header import Header, compute_certificate_statement
from peermean.protocol.register.versions import Entry
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.protocol.snapshot.frames import SnapshotSignature
from peermean.testing.cheaters._engine import InterceptingCheater, OptimisticOwnerApi
from peermean.testing.cheaters.out_of_range import OutOfRangeEntry


def clear_inputs(certificate: SnapshotCertificate) -> SnapshotCertificate:
    snapshots = {
        session_id: replace(summary, input_bitmap=bytes(len(summary.input_bitmap)))
        for session_id, summary in certificate.snapshots.items()
    }
    return replace(certificate, snapshots=snapshots)


class CheatingEngine(InterceptingCheater):
    entry_class = OutOfRangeEntry
    owner_class = OptimisticOwnerApi

    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        super().send_frame(peer, frame, send)
        if isinstance(frame, Share) and frame.role is Role.INPUT:
            self.services.send_frame(peer, Register(self._forge_entry(frame.header)))

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame:
        if isinstance(frame, Signature | SnapshotSignature):
            return replace(frame, signature=frame.signature[::-1])
        if isinstance(frame, CertificateDelivery):
            return replace(frame, certificate=clear_inputs(frame.certificate))
        return frame

    def _forge_entry(self, header: Header) -> Entry:
        statement = compute_certificate_statement(self.services.roster, header.digest, is_lane_mask=False)
        signers = self.entry.context.get_verifier_shard(header.scope).groups[0][:GROUP_THRESHOLD]
        return Entry(header.signed, encode(dict.fromkeys(signers, self.services.identity.sign(statement))))
