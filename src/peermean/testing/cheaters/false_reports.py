"""Acknowledges entries, and then reports an empty table to some proposers, and an invented one to the others.

The invented table has a higher version in every row, and the cheater serves it but no certificate.
It reports without waiting for its witnesses, so that its reports are among the first 36.
Defense: 36 reports include an honest holder of each committed version. A proposer leaves out a report whose
rows it cannot prove.
"""

from typing import Any

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.register.reports import Report, TaggedReport, compute_report_statement
from peermean.protocol.register.tables import Table
from peermean.protocol.register.versions import MAX_VERSION_NUMBER, Rank, Version
from peermean.protocol.snapshot.frames import SnapshotReport
from peermean.testing.cheaters._engine import InterceptingCheater

_INVENTED_VERSION = Version(Rank.MANUAL, 0, MAX_VERSION_NUMBER, bytes(DIGEST_SIZE), is_withdrawal=True)


class CheatingEngine(InterceptingCheater):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        snapshots = self.chain.pipeline.snapshots
        vars(snapshots._batcher)["add_sessions"] = snapshots._report_sessions

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame:
        if not isinstance(frame, SnapshotReport):
            return frame
        tables, session_ids = (
            self.chain.pipeline.snapshots.shards[frame.shard_index].tables,
            frame.tagged.report.table_digests,
        )
        row_count = len(tables.shard.members)
        table = Table.create_empty(row_count)
        if (peer + frame.shard_index) % 2:
            table = table.replace_rows(dict.fromkeys(range(row_count), _INVENTED_VERSION))
            for session_id in session_ids:
                resolver = tables.resolvers[session_id]
                buckets = table.find_different_buckets(resolver.base.compute_bucket_digests())
                resolver.add_summary(table.summary)
                resolver.add_buckets(table.digest, buckets)
        digests = dict.fromkeys(session_ids, table.digest)
        signature = self.services.identity.sign(compute_report_statement(tables.shard, digests))
        report = Report(self.services.own_index, digests, signature)
        return SnapshotReport(frame.shard_index, TaggedReport(report, (table.summary.tags,) * len(digests)))
