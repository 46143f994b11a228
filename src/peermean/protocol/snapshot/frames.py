"""The frames between the holders of one shard. Each covers up to 64 sessions with one signature."""

from collections.abc import Iterable
from typing import Self

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.header import LaneMask
from peermean.protocol.register.reports import Report, TaggedReport
from peermean.protocol.register.snapshots import SessionProposal


class SnapshotReport(BaseFrame, tag=220, frozen=True):
    """It also asks its recipient to propose."""

    shard_index: int
    tagged: TaggedReport


class ReportRequest(BaseFrame, tag=224, frozen=True):
    """From a standby proposer, to which the first proposers are silent."""

    shard_index: int


class PackedReports(msgspec.Struct, array_like=True, frozen=True):
    """Most holders report the same tables, so an offer names each of those once."""

    tables: tuple[tuple[bytes, bytes], ...]
    """The distinct pairs of a session ID and a table digest."""
    reports: tuple[tuple[int, tuple[int, ...], bytes], ...]
    """Each report's holder, indexes into `tables`, and signature."""

    @classmethod
    def pack_reports(cls, reports: Iterable[Report]) -> Self:
        tables: dict[tuple[bytes, bytes], int] = {}
        packed = []
        for report in reports:
            indexes = tuple(tables.setdefault(pair, len(tables)) for pair in report.table_digests.items())
            packed.append((report.holder, indexes, report.signature))
        return cls(tuple(tables), tuple(packed))

    def unpack_reports(self) -> tuple[Report, ...]:
        try:
            return tuple(
                Report(holder, dict(self.tables[index] for index in indexes), signature)
                for holder, indexes, signature in self.reports
            )
        except IndexError as error:
            raise ProtocolViolationError("a packed report has an index outside of tables") from error


class SnapshotOffer(BaseFrame, tag=221, frozen=True):
    shard_index: int
    sessions: dict[bytes, SessionProposal]
    reports: PackedReports
    lane_mask_digests: dict[bytes, tuple[bytes, ...]]
    """By session ID."""
    lane_masks: tuple[LaneMask, ...]
    """Each one once, since it can serve several sessions. An *abridged* offer has none."""


class SnapshotSignature(BaseFrame, tag=222, frozen=True):
    shard_index: int
    statement: bytes
    signature: bytes
