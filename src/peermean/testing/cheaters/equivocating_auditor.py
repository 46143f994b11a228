"""Audits out of turn, and sends half of the members a false candidate sum in place of the true one.

Defense: a vote covers the candidate's digest, and a member signs only a table that adds up to its candidate.
The next auditor takes over.
"""

from functools import partial

from peermean.crypto.field import FieldVector, encode_vector
from peermean.protocol.core.step import Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.audit.checks import CandidateCheck
from peermean.protocol.phases.audit.messages import Candidate
from peermean.protocol.phases.audit.phase import Audit
from peermean.testing.cheaters._leadership import EagerAuditor
from peermean.testing.cheaters._vectors import add_offset


class _Auditor(EagerAuditor):
    def publish_candidate(
        self, vector: FieldVector, attempt: int, positions: tuple[int, ...] = ()
    ) -> CandidateCheck:
        assert self._view is not None
        context, false_sum = self.context, encode_vector(add_offset(vector))
        signature = self._sign_statement("candidate", self._view, attempt, false_sum, positions)
        false_candidate = Candidate(self._view, attempt, false_sum, positions, signature)
        for member in range(0, context.roster.member_count, 2):
            if member != context.own_index:
                context.send(member, false_candidate)
        return super().publish_candidate(vector, attempt, positions)

    def publish_message(self, message: Message) -> None:
        """A member keeps the first candidate that it gets, so the true one must arrive after the false."""
        self.context.call_after_ticks(1, partial(super().publish_message, message))


class _Audit(Audit):
    auditor_class = _Auditor


class _Instance(Instance):
    audit_class = _Audit


class CheatingEngine(Engine):
    instance_class = _Instance
