"""A holder's signed statement of its frozen tables."""

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.shard import RegisterShard

MAX_SESSIONS_PER_REPORT = 64


class Report(msgspec.Struct, array_like=True, frozen=True):
    holder: int
    table_digests: dict[bytes, bytes]
    """By session ID."""
    signature: bytes


class TaggedReport(msgspec.Struct, array_like=True, frozen=True):
    """What a holder sends to a proposer."""

    report: Report
    tags: tuple[bytes, ...]
    """`TableSummary.tags` of each session, in the order of `report.table_digests`."""


def compute_report_statement(shard: RegisterShard, table_digests: dict[bytes, bytes]) -> bytes:
    return compute_digest("register report", shard.shard_id, table_digests)


def verify_report(shard: RegisterShard, report: Report) -> None:
    """Raise ProtocolViolationError unless `report` is well-formed and signed by a holder of `shard`."""
    shard.check_holder(report.holder)
    if len(report.table_digests) > MAX_SESSIONS_PER_REPORT:
        raise ProtocolViolationError(f"a report has more than {MAX_SESSIONS_PER_REPORT} sessions")
    if {*map(len, report.table_digests), *map(len, report.table_digests.values())} - {DIGEST_SIZE}:
        raise ProtocolViolationError(f"a report's session IDs and digests must have {DIGEST_SIZE} bytes")
    statement = compute_report_statement(shard, report.table_digests)
    if not shard.validator.verify_holder_signature(report.holder, statement, report.signature):
        raise ProtocolViolationError(f"a report lacks the signature of holder {report.holder}")
