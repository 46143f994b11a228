"""Contributes its submitted input, and sends no report, share, state or outcome after the close.

It keeps answering probes and subscriptions, so only timeouts reveal it.
Defense: any 36 share indexes report and open, and any group mixes.
"""

from msgspec.structs import replace

from peermean.protocol.chain.pool import CertificateDelivery
from peermean.protocol.core.frames import BaseFrame, Finished, OutcomeReply
from peermean.protocol.snapshot.frames import SnapshotOffer, SnapshotReport, SnapshotSignature
from peermean.protocol.summation.frames import SummationPayloads, SummationUpdate
from peermean.testing.cheaters._engine import InterceptingCheater

_WITHHELD_TYPES = (
    SnapshotReport,
    SnapshotOffer,
    SnapshotSignature,
    CertificateDelivery,
    SummationPayloads,
    Finished,
    OutcomeReply,
)


class CheatingEngine(InterceptingCheater):
    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        if isinstance(frame, SummationUpdate):
            return replace(frame, digests=[])
        return None if isinstance(frame, _WITHHELD_TYPES) else frame
