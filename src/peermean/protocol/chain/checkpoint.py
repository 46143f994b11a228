"""The state of the chain between two slots, and what a manifest adds to the chain."""

from collections.abc import Iterable
from typing import Self

import msgspec
from msgspec.structs import replace

from peermean.protocol.core.frames import Close
from peermean.protocol.phases.composition.messages import Composition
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
    shortfall_counts: tuple[tuple[bytes, int], ...] = ()
    """Per session that is not consumed, the number of manifests in which it had too few inputs."""
    retry_count: int = 0
    """The number of consecutive retries. A slot for cancellations alone is none."""
    has_many_absences: bool = False
    """Whether the latest manifest lacked so many entries that the next needs ring masks too."""
    submitters: tuple[tuple[bytes, bytes], ...] = ()
    """Per session that is not consumed, the bitmap of the members with an input in any manifest."""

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

    def _consume_session(self, record: SessionRecord) -> Self:
        ranges, forks = self.consumed_ranges, self.consumed_forks
        if self.has_sequence(record):
            forks += (record.session_id,)
        else:
            ranges = _merge_ranges(
                [*ranges, SequenceRange(record.organizer, record.sequence, record.sequence + 1)]
            )
        counts = tuple(item for item in self.shortfall_counts if item[0] != record.session_id)
        submitters = tuple(item for item in self.submitters if item[0] != record.session_id)
        return replace(
            self, consumed_ranges=ranges, consumed_forks=forks, shortfall_counts=counts, submitters=submitters
        )


class ChainRecord(msgspec.Struct, array_like=True, frozen=True):
    """A manifest's `chain_record`. With it, a member can join the slot without any earlier decision."""

    checkpoint: Checkpoint
    """The state after the slot."""
    composition: Composition
    """Empty in a retry."""
    cancellations: tuple[Close, ...]
    deferred_ids: tuple[bytes, ...]
    """The sessions of `composition` that wait for absent members, within their grace period."""
    shortfalls: tuple[tuple[bytes, str], ...]
    """The sessions that have too few inputs and return to a later slot, each with the reason."""
    refusals: tuple[tuple[bytes, str], ...]
    """The sessions that end without a result, each with the reason."""


def _merge_ranges(ranges: list[SequenceRange]) -> tuple[SequenceRange, ...]:
    merged: list[SequenceRange] = []
    for item in sorted(ranges):
        if merged and (merged[-1].organizer, merged[-1].stop) == (item.organizer, item.start):
            item = SequenceRange(item.organizer, merged.pop().start, item.stop)
        merged.append(item)
    return tuple(merged)
