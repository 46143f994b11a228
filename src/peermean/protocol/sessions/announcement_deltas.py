"""Sends an announcement as its difference from the topic's previous one, whose catalog it mostly repeats.

The *base* is named by its session ID, which binds its specification. A member that lacks the base asks for
that organizer's next announcements with a `max_count`, and such a request gets them whole.
"""

from collections.abc import Callable, Container, Iterable, Iterator

import zstandard

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.protocol.core.frames import AnnouncementDelta
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.sessions.announcement import Announcement, decode_announcement
from peermean.protocol.sessions.registry import Registry

MIN_ANNOUNCEMENT_BYTES = 2**12
MAX_ANNOUNCEMENT_BYTES = 2**18
"""Only announcements of these sizes get a delta. The maximum bounds the work that one frame causes."""
_LEVEL = 3


class AnnouncementDeltas:
    def __init__(self, registry: Registry, organizers: Container[int]) -> None:
        self.organizers_without_base: set[int] = set()
        """Those of whose next announcement this member could not expand a delta."""
        self._registry = registry
        self._organizers = organizers
        self._oversized_base_ids: set[bytes] = set()
        """A specification can have 128 MiB, and a frame of 50 bytes can name it. So each is read once."""

    def compress_announcement(
        self, charge_bytes: Callable[[int], None], organizer: int, sequence: int, data: bytes
    ) -> bytes | AnnouncementDelta:
        """Return the encoded announcement `data` itself, unless it is unfinished and has a base.

        `charge_bytes` gets the size of the compressor's inputs, which the size of a delta does not show.
        """
        if not MIN_ANNOUNCEMENT_BYTES <= len(data) <= MAX_ANNOUNCEMENT_BYTES:
            return data
        base_ids = (
            record.announced_history_id
            for record in self._registry.unfinished.values()
            if record.sequence == sequence and record.organizer == organizer
        )
        if (base := self._read_base(base_id := next(base_ids, b""))) is None:
            return data
        charge_bytes(len(base) + len(data))
        difference = zstandard.ZstdCompressor(_LEVEL, base).compress(data)
        return AnnouncementDelta(organizer, sequence, base_id, difference)

    def decode_announcements(self, items: Iterable[bytes | AnnouncementDelta]) -> Iterator[Announcement]:
        """A delta counts only if it is its organizer's next, so add each result before taking another."""
        for item in items:
            if isinstance(item, bytes):
                announcement = decode_announcement(item)
                self.organizers_without_base.discard(announcement.organizer)
                yield announcement
            elif item.sequence == self._registry.announcement_counts.get(item.organizer, 0):
                if item.organizer not in self._organizers or len(item.base_id) != DIGEST_SIZE:
                    raise ProtocolViolationError("an announcement's delta has no valid organizer or base_id")
                if (base := self._read_base(item.base_id)) is None:
                    self.organizers_without_base.add(item.organizer)
                    return
                yield decode_announcement(_decompress_delta(item.data, base))
                if item.sequence == self._registry.announcement_counts.get(item.organizer, 0):
                    return  # The caller has not added it, so a further delta could repeat the work.

    def _read_base(self, session_id: bytes) -> zstandard.ZstdCompressionDict | None:
        if not session_id or session_id in self._oversized_base_ids:
            return None
        if (record := self._registry.get_record(session_id)) is None:
            return None
        encoded_spec = self._registry.read_announcement(record).encoded_spec
        if len(encoded_spec) > MAX_ANNOUNCEMENT_BYTES:
            self._oversized_base_ids.add(session_id)
            return None
        return zstandard.ZstdCompressionDict(encoded_spec, zstandard.DICT_TYPE_RAWCONTENT)


def _decompress_delta(data: bytes, base: zstandard.ZstdCompressionDict) -> bytes:
    try:
        if not 0 < (size := zstandard.frame_content_size(data)) <= MAX_ANNOUNCEMENT_BYTES:
            raise ProtocolViolationError(f"an announcement's delta declares {size} bytes")
        return zstandard.ZstdDecompressor(base).decompress(data)
    except zstandard.ZstdError as error:
        raise ProtocolViolationError(f"an announcement's delta is malformed: {error}") from error
