"""The merge of a read quorum of reports into one snapshot per session, and its verification by a group.

A snapshot is valid if each of its rows is certified, and none is lower than in any table of a read quorum.
A verifier does not check that a row occurs in a report, because a cheating holder could report any entry.

A proposal has each report once for all sessions, and each distinct reported table as a delta from the
snapshot. The proposer and the verifiers are holders of the shard, so the snapshot travels as a summary.
"""

from collections.abc import Iterable, Mapping

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.records import LocalUsageError
from peermean.protocol.register.reports import Report, TaggedReport, verify_report
from peermean.protocol.register.resolver import TableResolver
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.tables import Table, TableDelta, TableSummary


class SessionProposal(msgspec.Struct, array_like=True, frozen=True):
    snapshot: TableSummary
    deltas: tuple[TableDelta, ...]
    """The reported tables that differ from the snapshot."""


class SnapshotProposal(msgspec.Struct, array_like=True, frozen=True):
    sessions: dict[bytes, SessionProposal]
    reports: tuple[Report, ...]


class SnapshotMerger:
    """A proposer's reports for `session_ids`. Only a holder's first report of each session counts.

    A report counts once its table is certified. If too few are, complete those of `list_unresolved_reports`
    through `resolvers`. No particular holder is ever needed.
    """

    def __init__(self, shard: RegisterShard, holder: Holder, session_ids: Iterable[bytes]) -> None:
        self.resolvers = {session_id: TableResolver(shard, holder, session_id) for session_id in session_ids}
        self._shard = shard
        self._reports: dict[bytes, dict[int, Report]] = {session_id: {} for session_id in self.resolvers}

    def add_report(self, tagged: TaggedReport) -> None:
        report = tagged.report
        verify_report(self._shard, report)
        if len(tagged.tags) != len(report.table_digests):
            raise ProtocolViolationError("a report does not have tags for exactly its sessions")
        for (session_id, digest), tags in zip(report.table_digests.items(), tagged.tags, strict=True):
            if session_id in self._reports and report.holder not in self._reports[session_id]:
                self.resolvers[session_id].add_summary(TableSummary(digest, tags))
                self._reports[session_id][report.holder] = report

    def list_unresolved_reports(self, session_id: bytes) -> list[Report]:
        tables = self._find_certified_tables(session_id)
        return [report for holder, report in self._reports[session_id].items() if holder not in tables]

    def has_quorum(self, session_id: bytes) -> bool:
        holders = self._find_certified_tables(session_id)
        return self._shard.count_share_indexes(holders) >= self._shard.read_quorum

    def build_proposal(self, session_ids: Iterable[bytes]) -> tuple[dict[bytes, Table], SnapshotProposal]:
        """Return the snapshots of `session_ids`, each of which must have a quorum, and their proof."""
        snapshots, sessions, reports = {}, {}, {}
        for session_id in session_ids:
            tables = self._select_quorum(session_id)
            distinct = list({table.digest: table for table in tables.values()}.values())
            snapshot = snapshots[session_id] = self.resolvers[session_id].merge_certified_tables(distinct)
            deltas = [table.compute_delta(snapshot) for table in distinct if table.digest != snapshot.digest]
            sessions[session_id] = SessionProposal(snapshot.summary, tuple(deltas))
            for holder in tables:
                report = self._reports[session_id][holder]
                reports[id(report)] = report
        return snapshots, SnapshotProposal(sessions, tuple(reports.values()))

    def _find_certified_tables(self, session_id: bytes) -> dict[int, Table]:
        resolver = self.resolvers[session_id]
        return {
            holder: table
            for holder, report in self._reports[session_id].items()
            if (table := resolver.find_certified_table(report.table_digests[session_id]))
        }

    def _select_quorum(self, session_id: bytes) -> dict[int, Table]:
        selected, weight = {}, 0
        for holder, table in self._find_certified_tables(session_id).items():
            selected[holder] = table
            weight += self._shard.holder_weights[holder]
            if weight >= self._shard.read_quorum:
                return selected
        raise LocalUsageError(f"session {session_id.hex()} has reports of only {weight} share indexes")


def verify_proposal(
    shard: RegisterShard, proposal: SnapshotProposal, resolvers: Mapping[bytes, TableResolver]
) -> dict[bytes, Table] | None:
    """Return the snapshots of a valid proposal for the sessions of `resolvers`.

    Return None if a snapshot is not certified yet: complete it from the proposer, and call again.
    Raise ProtocolViolationError if the proposal is invalid.
    """
    if proposal.sessions.keys() != resolvers.keys():
        raise ProtocolViolationError("a snapshot proposal does not have exactly the expected sessions")
    if len(proposal.reports) > shard.read_quorum * len(resolvers):
        raise ProtocolViolationError(f"a proposal has more than {shard.read_quorum} reports per session")
    snapshots = {}
    for session_id, session in proposal.sessions.items():
        resolvers[session_id].add_summary(session.snapshot)
        if snapshot := resolvers[session_id].find_certified_table(session.snapshot.digest):
            snapshots[session_id] = snapshot
    if len(snapshots) < len(resolvers):
        return None
    for session_id, snapshot in snapshots.items():
        digests = _compute_dominated_digests(shard, snapshot, proposal.sessions[session_id].deltas)
        weight = shard.count_share_indexes(
            report.holder for report in proposal.reports if report.table_digests.get(session_id) in digests
        )
        if weight < shard.read_quorum:
            raise ProtocolViolationError(
                f"a snapshot has reports of {weight} share indexes, expected {shard.read_quorum}"
            )
    for report in proposal.reports:
        verify_report(shard, report)
    return snapshots


def _compute_dominated_digests(
    shard: RegisterShard, snapshot: Table, deltas: tuple[TableDelta, ...]
) -> set[bytes]:
    """Return the digests of `snapshot` and of the tables of `deltas`, none of which may have a higher row."""
    if len(deltas) > shard.read_quorum:
        raise ProtocolViolationError(f"a snapshot has more than {shard.read_quorum} deltas")
    tables = [snapshot.apply_delta(delta) for delta in deltas]
    if snapshot.merge_tables(tables).data != snapshot.data:
        raise ProtocolViolationError("a snapshot has a lower version than one of its reports")
    return {snapshot.digest, *(table.digest for table in tables)}
