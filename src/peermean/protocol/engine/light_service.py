"""A full member's handling of the frames of light members. Only those of an input's owner are accepted."""

import operator
from collections import Counter
from functools import partial, reduce

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.chain.admission import AdmissionRequest
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.counted_versions import CountedVersionQuery
from peermean.protocol.components.component import Component, FrameHandler
from peermean.protocol.core.frames import BaseFrame, Probe, ProbeReply
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.delivery.fragments import Fragment, Reassembler
from peermean.protocol.delivery.receipts import DeliveryQuery
from peermean.protocol.entry import frames
from peermean.protocol.entry.prekey_directory import PrekeyQuery

MAX_FRAMES_PER_SECOND = 64
"""Per light member. An entry takes about 5 per holder and 15 per issuer."""
_ENTRY_FRAME_TYPES = (
    frames.KeyOffer,
    frames.Encrypted,
    frames.MaskRequest,
    frames.Challenge,
    frames.MaskRelease,
    frames.PrepareWithdrawal,
    frames.Register,
    frames.RegisterQuery,
    frames.RowQuery,
    frames.FloorNotice,
)
_decoder: msgspec.msgpack.Decoder[BaseFrame] = msgspec.msgpack.Decoder(
    reduce(
        operator.or_,
        _ENTRY_FRAME_TYPES,
        Fragment | Probe | DeliveryQuery | PrekeyQuery | AdmissionRequest | CountedVersionQuery,
    )
)


class LightService(Component):
    """It has its own reassembler, so light members cannot evict the fragments of full ones."""

    def __init__(self, chain: Chain) -> None:
        entry = self._entry = chain.pipeline.entry
        super().__init__(entry.services)
        entry_handlers = entry.get_frame_handlers()
        self._handlers: dict[type[BaseFrame], FrameHandler] = {
            **{frame_type: entry_handlers[frame_type] for frame_type in _ENTRY_FRAME_TYPES},
            **chain.admission_requests.get_frame_handlers(),
            CountedVersionQuery: chain.inputs.counted_versions.handle_query,
            DeliveryQuery: self.services.delivery_tracker.handle_query,
            PrekeyQuery: self._handle_prekey_query,
            Probe: self._handle_probe,
        }
        self._reassembler = Reassembler(entry.channel.handle_link_loss)
        self._frame_counts: Counter[int] = Counter()
        self.services.tunnel.on_light_frame = self._receive_frame
        self.services.tunnel.on_light_loss = self._handle_loss

    def _receive_frame(self, peer: int, data: bytes) -> None:
        """All light members share one scope, so a defect that they trigger suspends no full member."""
        job = partial(self._handle_frame, peer, data)
        try:
            self.services.host.job_guard.run_job(job, ("frames", "light members"))
        except ProtocolViolationError:
            self.services.counters["light_protocol_violations"] += 1

    def _handle_frame(self, peer: int, data: bytes) -> None:
        frame = decode_peer_data(data, _decoder, "frame of a light member")
        if isinstance(frame, Fragment):
            if (assembled := self._reassembler.add_fragment(peer, frame)) is None:
                return
            frame = decode_peer_data(assembled, _decoder, "frame of a light member")
            if isinstance(frame, Fragment):
                raise ProtocolViolationError("a Fragment frame must not be nested")
        if not self._frame_counts:
            self.services.host.call_later(IDLE_ROUND_SECONDS, self._frame_counts.clear)
        self._frame_counts[peer] += 1
        if self._frame_counts[peer] <= MAX_FRAMES_PER_SECOND:
            self._handlers[type(frame)](peer, frame)
        else:
            self.services.counters["light_throttled_frames"] += 1
            self._handle_loss(peer)

    def _handle_loss(self, peer: int) -> None:
        self._reassembler.discard_fragments(peer)
        self._entry.channel.handle_link_loss(peer)

    def _handle_probe(self, peer: int, probe: Probe) -> None:
        """The tunnel reports a restart, so the reply needs no incarnation."""
        self.services.send_frame(peer, ProbeReply(b"", probe.number))

    def _handle_prekey_query(self, peer: int, query: PrekeyQuery) -> None:
        if self.services.own_index not in self.services.roster.placements[peer].issuers:
            raise ProtocolViolationError("a light member may ask only its issuers for prekeys")
        self._entry.context.prekey_directory.handle_query(peer, query)
