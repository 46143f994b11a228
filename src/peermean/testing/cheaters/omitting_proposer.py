"""As a snapshot's proposer, leaves out the first input of the shard. As a holder, it reports falsely.

It either presents the true reports as deltas from that snapshot, or claims that they equal it.
Defense: each signer checks that 36 signed reports have no row above the snapshot.
"""

from collections.abc import Iterable

from peermean.protocol.register.snapshots import SessionProposal, SnapshotProposal
from peermean.protocol.register.tables import Table
from peermean.protocol.register.versions import NO_VERSION
from peermean.protocol.snapshot.tables import ClosedTables
from peermean.testing.cheaters import false_reports


class _Tables(ClosedTables):
    def build_proposal(self, session_ids: Iterable[bytes]) -> tuple[dict[bytes, Table], SnapshotProposal]:
        snapshots, proposal = super().build_proposal(session_ids)
        for session_id, table in snapshots.items():
            forged = table.replace_rows(dict.fromkeys(table.list_input_rows()[:1], NO_VERSION))
            reported = [table, *map(table.apply_delta, proposal.sessions[session_id].deltas)]
            deltas = tuple(item.compute_delta(forged) for item in reported) if self.shard_index % 2 else ()
            snapshots[session_id] = forged
            proposal.sessions[session_id] = SessionProposal(forged.summary, deltas)
        return snapshots, proposal


class CheatingEngine(false_reports.CheatingEngine):
    def start(self) -> None:
        for roles in self.chain.pipeline.snapshots.shards.values():
            roles.tables.__class__ = _Tables
        super().start()
