"""Audits a false sum out of turn, and shows each member a table whose false row that member cannot check.

The table for most members hides the error in the cheater's own row. Its neighbors get a table that hides it
in a distant row. Both tables add up to the false sum, so nearly every member votes.

Defense: a vote covers the table's digest. No honest neighbor signs the first table, so the certificate must
open the cheater's value, which contradicts the row.
"""

from peermean.crypto.field import FieldVector, add_vectors, encode_vector, subtract_vectors, sum_vectors
from peermean.protocol.core.step import Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.audit.checks import CandidateCheck, Rows
from peermean.protocol.phases.audit.messages import DIRECT_ATTEMPT, MIXING_ATTEMPT, Table
from peermean.protocol.phases.audit.phase import Audit
from peermean.testing.cheaters._leadership import EagerAuditor
from peermean.testing.cheaters._vectors import add_offset


class _Auditor(EagerAuditor):
    _false_candidate: CandidateCheck | None = None

    def publish_candidate(
        self, vector: FieldVector, attempt: int, positions: tuple[int, ...] = ()
    ) -> CandidateCheck:
        self._false_candidate = super().publish_candidate(add_offset(vector), attempt, positions)
        return self._false_candidate

    def _begin_fallback(self) -> None:
        """The honest auditor falls back here, because the true rows do not add up to the false sum."""
        candidate, context = self._false_candidate, self.context
        if candidate is None or self._view is None:
            return
        distances = context.roster.get_distances(context.own_index)
        distant_vertex = int((distances * self._manifest.dealer_mask).argmax())
        rows = encode_vector(self._forge_rows(candidate, distant_vertex).ravel())
        first_rows = self._forge_rows(candidate, context.own_index)
        # As a second attempt on the same sum, this table cannot displace the first one at any member.
        super().publish_candidate(candidate.vector, DIRECT_ATTEMPT)
        neighbor_table = Table(
            self._view, DIRECT_ATTEMPT, rows, self._sign_statement("table", self._view, DIRECT_ATTEMPT, rows)
        )
        for neighbor in context.neighbors:
            context.send(neighbor, neighbor_table)
        self.publish_table(candidate, first_rows, MIXING_ATTEMPT)

    def publish_message(self, message: Message) -> None:
        """Send directly, because the neighbors would not forward the invalid certificate."""
        for member in range(self.context.roster.member_count):
            if member not in self.context.neighbors or not isinstance(message, Table):
                self.context.send(member, message)

    def _forge_rows(self, candidate: CandidateCheck, vertex: int) -> Rows:
        """Return the true rows, changed at `vertex` so that they add up to `candidate`."""
        rows = self._rows.copy()
        error = subtract_vectors(candidate.compute_row(candidate.vector), sum_vectors(list(rows)))
        rows[vertex] = add_vectors(rows[vertex], error)
        return rows


class _Audit(Audit):
    auditor_class = _Auditor


class _Instance(Instance):
    audit_class = _Audit


class CheatingEngine(Engine):
    instance_class = _Instance
