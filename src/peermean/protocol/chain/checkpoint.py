"""The state of the chain between two slots."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Self

import msgspec
from msgspec.structs import replace

from peermean.protocol.sessions.registry import SessionRecord


class SequenceRange(msgspec.Struct, array_like=True, frozen=True, order=True):
    organizer: int
    start: int
    stop: int


class Checkpoint(msgspec.Struct, array_like=True, frozen=True):
    """Its size follows the number of unfinished sessions, not the length of the chain."""

    consumed_ranges: tuple[SequenceRange, ...] = ()
    """The sequence numbers under which a session has been opened or refused."""
    consumed_forks: tuple[bytes, ...] = ()
    """The consumed sessions whose sequence number another session had consumed before."""

    def has_sequence(self, record: SessionRecord) -> bool:
        return any(
            item.organizer == record.organizer and item.start <= record.sequence < item.stop
            for item in self.consumed_ranges
        )

    def consume_sessions(self, records: Iterable[SessionRecord]) -> Self:
        checkpoint = self
        for record in records:
            checkpoint = checkpoint._consume_session(record)
        return checkpoint

    def iterate_unconsumed_ranges(
        self, announcement_counts: Mapping[int, int], excluded_sequences: Iterable[tuple[int, int]]
    ) -> Iterator[SequenceRange]:
        """`excluded_sequences` has pairs of an organizer and a sequence number."""
        excluded = (SequenceRange(organizer, number, number + 1) for organizer, number in excluded_sequences)
        ranges = sorted([*self.consumed_ranges, *excluded])
        for organizer, count in sorted(announcement_counts.items()):
            start = 0
            own_ranges = [item for item in ranges if item.organizer == organizer and item.start < count]
            for item in (*own_ranges, SequenceRange(organizer, count, count)):
                if start < item.start:
                    yield SequenceRange(organizer, start, item.start)
                start = max(start, item.stop)

    def _consume_session(self, record: SessionRecord) -> Self:
        ranges, forks = self.consumed_ranges, self.consumed_forks
        if self.has_sequence(record):
            forks += (record.session_id,)
        else:
            ranges = _merge_ranges(
                [*ranges, SequenceRange(record.organizer, record.sequence, record.sequence + 1)]
            )
        return replace(self, consumed_ranges=ranges, consumed_forks=forks)


def _merge_ranges(ranges: list[SequenceRange]) -> tuple[SequenceRange, ...]:
    merged: list[SequenceRange] = []
    for item in sorted(ranges):
        if merged and (merged[-1].organizer, merged[-1].stop) == (item.organizer, item.start):
            item = SequenceRange(item.organizer, merged.pop().start, item.stop)
        merged.append(item)
    return tuple(merged)
