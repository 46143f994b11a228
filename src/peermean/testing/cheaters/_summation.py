"""Cheaters that alter the shares, states, lane masks or totals that they send in the summation."""

from io import BytesIO

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import ELEMENT_SIZE, add_vectors, decode_vector, encode_vector
from peermean.crypto.sharing.opening import hash_value
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.summation.frames import Kind, Payload, SummationPayloads, SummationUpdate, ValueDigest
from peermean.protocol.summation.lane_stages import count_bitmap_bytes
from peermean.testing.cheaters._engine import InterceptingCheater

BIAS = 3


class BiasingCheater(InterceptingCheater):
    """All cheaters of one strategy add the same bias, so their false shares and copies agree."""

    biased_positions = slice(None)

    def choose_bias(self, peer: int, payload: Payload) -> int:
        return BIAS

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        if isinstance(frame, SummationUpdate):
            return replace(frame, digests=[self.alter_digest(peer, item) for item in frame.digests])
        if isinstance(frame, SummationPayloads):
            return replace(frame, payloads=[self._add_bias(peer, item) for item in frame.payloads])
        return frame

    def alter_digest(self, peer: int, item: ValueDigest) -> ValueDigest:
        if (record := self.chain.pipeline.summation._records.get(item.session_id)) is None:
            return item
        payloads = (self._add_bias(peer, payload) for payload in record.publisher._payloads[item.key])
        return replace(item, digest=b"".join(hash_value(payload.data) for payload in payloads))

    def _add_bias(self, peer: int, payload: Payload) -> Payload:
        if (summation := self.chain.pipeline.summation._summations.get(payload.session_id)) is None:
            return payload
        bias, sizes = self.choose_bias(peer, payload), [(len(payload.data), 0)]
        if payload.key.kind is Kind.TOTALS:
            sizes = [(ELEMENT_SIZE * item.length, count_bitmap_bytes(item)) for item in summation.layouts]
        reader, parts = BytesIO(payload.data), list[bytes]()
        for vector_size, bitmap_size in sizes:
            vector = decode_vector(reader.read(vector_size), vector_size // ELEMENT_SIZE)
            biases = np.zeros_like(vector)
            biases[self.biased_positions] = bias
            parts += encode_vector(add_vectors(vector, biases)), reader.read(bitmap_size)
        return replace(payload, data=b"".join(parts))
