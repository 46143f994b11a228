"""The sequence numbers that a member has skipped, and whose announcements it lacks; see `backfill`."""

import msgspec
from msgspec.structs import replace

from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host

_KEY = "skipped-sequences"
_ORDERING_STEP_SECONDS = 1e-6


class SkippedRange(msgspec.Struct, array_like=True, frozen=True):
    organizer: int
    start: int
    stop: int
    base_seconds: float
    """Gives each session an announcement time just before the skip, so that sessions stay in order."""

    def get_announcement_time(self, sequence: int) -> float:
        return self.base_seconds + sequence * _ORDERING_STEP_SECONDS


class SkippedSequences:
    def __init__(self, host: Host) -> None:
        self._host = host
        stored = host.read(_KEY)
        self.ranges = msgspec.msgpack.decode(stored, type=list[SkippedRange]) if stored else []

    def __len__(self) -> int:
        return sum(item.stop - item.start for item in self.ranges)

    def find_range(self, organizer: int, sequence: int) -> SkippedRange | None:
        ranges = (item for item in self.ranges if item.organizer == organizer)
        return next((item for item in ranges if item.start <= sequence < item.stop), None)

    def add_range(self, organizer: int, start: int, stop: int, previous_seconds: float) -> float:
        """Order the range after the time `previous_seconds`, and return a time that follows it."""
        item = SkippedRange(organizer, start, stop, previous_seconds - (start - 1) * _ORDERING_STEP_SECONDS)
        self.ranges.append(item)
        self._host.write(_KEY, encode(self.ranges))
        return item.get_announcement_time(stop)

    def remove_sequence(self, item: SkippedRange, sequence: int) -> None:
        parts = replace(item, stop=sequence), replace(item, start=sequence + 1)
        index = self.ranges.index(item)
        self.ranges[index : index + 1] = [part for part in parts if part.start < part.stop]
        self._host.write(_KEY, encode(self.ranges))
