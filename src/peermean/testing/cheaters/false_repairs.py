"""Deals false offsets so that holders need a repair, and then answers every repair request with false data.

Defense: each offset, disclosure, entry, table and list is checked against a signed digest, and is fetched
from another source.
"""

import msgspec
from msgspec.structs import replace

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.frames import OffsetReply
from peermean.protocol.repair.exchange import FetchReply
from peermean.testing.cheaters._engine import InterceptingCheater, OptimisticOwnerApi
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from peermean.testing.cheaters.false_offsets import FalseOffsetEntry


class CheatingEngine(InterceptingCheater):
    entry_class = FalseOffsetEntry
    owner_class = OptimisticOwnerApi

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame:
        if isinstance(frame, OffsetReply):
            offsets = {
                index: replace(offset, parts=tuple(bytes(len(part)) for part in offset.parts))
                for index, offset in frame.offsets.items()
            }
            return replace(frame, offsets=offsets)
        if isinstance(frame, FetchReply):
            return FetchReply(tuple((key, self._corrupt_data(data)) for key, data in frame.items))
        return frame

    def _corrupt_data(self, data: bytes) -> bytes:
        value = corrupt_value(msgspec.msgpack.decode(data), self.random, self.services.roster.member_count)
        return msgspec.msgpack.encode(value)
